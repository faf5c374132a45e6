package main

import (
	"encoding/json"
	"fmt"
	"net/url"
	"os"
	"os/exec"
	"path/filepath"
	"strings"
	"syscall"
	"time"

	"go.etcd.io/etcd/client/pkg/v3/transport"
	"go.etcd.io/etcd/server/v3/embed"
)

// memberVariable makes this program a member of etcd. It holds a member, in JSON.
const memberVariable = "LEDGERLINE_ETCD_MEMBER"

// A member is one process of etcd.
type member struct {
	Dir       string // of the whole cluster
	Index     int
	Addresses [memberCount]struct{ Peer, GRPC, HTTP string }
}

// start runs this program again, as m.
func (m member) start() (*exec.Cmd, error) {
	self, err := os.Executable()
	if err != nil {
		return nil, err
	}
	described, err := json.Marshal(m)
	if err != nil {
		return nil, err
	}
	cmd := exec.Command(self)
	cmd.Env = append(os.Environ(), memberVariable+"="+string(described))
	cmd.Stderr = os.Stderr
	cmd.SysProcAttr = &syscall.SysProcAttr{Setpgid: true, Pdeathsig: syscall.SIGKILL}
	return cmd, cmd.Start()
}

// serveMember runs until it is killed.
func serveMember() error {
	var m member
	if err := json.Unmarshal([]byte(os.Getenv(memberVariable)), &m); err != nil {
		return err
	}
	server, err := embed.StartEtcd(m.config())
	if err != nil {
		return err
	}
	return <-server.Err()
}

// config departs from etcd's defaults only to make it faster. It syncs as ever.
func (m member) config() *embed.Config {
	c, own := embed.NewConfig(), m.Addresses[m.Index]
	var cluster []string
	for i, address := range m.Addresses {
		cluster = append(cluster, fmt.Sprintf("%s=https://%s", memberName(i), address.Peer))
	}
	c.Name, c.Dir, c.InitialCluster = memberName(m.Index), filepath.Join(m.Dir, memberName(m.Index)), strings.Join(cluster, ",")
	c.ListenPeerUrls, c.AdvertisePeerUrls = https(own.Peer), https(own.Peer)
	c.ListenClientUrls, c.AdvertiseClientUrls = https(own.GRPC), https(own.GRPC)
	c.PeerTLSInfo, c.ClientTLSInfo = credentials(m.Dir), credentials(m.Dir)

	// On a port that they share, gRPC under TLS goes through the slower net/http.
	c.ListenClientHttpUrls, c.EnableGRPCGateway = https(own.HTTP), false
	c.QuotaBackendBytes = 8 << 30
	c.SnapshotCount, c.SnapshotCatchUpEntries = 100_000, 100_000
	// A slow request would otherwise cost a line of log, when there is least time for it.
	c.LogLevel, c.WarningApplyDuration, c.WarningUnaryRequestDuration = "fatal", time.Hour, time.Hour
	return c
}

func memberName(index int) string { return fmt.Sprintf("member-%d", index+1) }

func https(address string) []url.URL { return []url.URL{{Scheme: "https", Host: address}} }

// credentials names the one certificate that members and clients show, and demand of each other.
func credentials(dir string) transport.TLSInfo {
	certificate := filepath.Join(dir, "cert.pem")
	return transport.TLSInfo{
		CertFile: certificate, KeyFile: filepath.Join(dir, "key.pem"), TrustedCAFile: certificate, ClientCertAuth: true,
	}
}
