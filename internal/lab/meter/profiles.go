package meter

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net/http"
	"os"
	"path/filepath"
	"runtime/pprof"
	"strings"
	"time"

	"golang.org/x/sync/errgroup"

	"ledgerline/client"
)

const profileSeconds = 10

// Profile writes the profiles of this process and the local nodes to a folder, under names such as cell-0-e1-active-lsm.cpu.
func Profile(ctx context.Context, service *client.Client, dir string) error {
	status, err := service.Status(ctx)
	if err != nil {
		return err
	}
	err = os.MkdirAll(dir, 0o755)
	if err != nil {
		return err
	}
	var fetches errgroup.Group
	for _, cell := range status.Cells {
		for _, n := range cell.Nodes {
			if !isLocal(n) {
				continue
			}
			path := filepath.Join(dir, strings.TrimSuffix(strings.Join([]string{cell.Name, n.ID, n.Role, n.Variant}, "-"), "-"))
			fetches.Go(func() error { return fetchProfile(ctx, n.MetricsAddress, "profile", path+".cpu") })
			fetches.Go(func() error { return fetchProfile(ctx, n.MetricsAddress, "allocs", path+".allocs") })
		}
	}
	fetches.Go(func() error { return profileSelf(ctx, filepath.Join(dir, "generator.cpu")) })
	return fetches.Wait()
}

func fetchProfile(ctx context.Context, address, kind, path string) error {
	request, err := http.NewRequestWithContext(ctx, http.MethodGet, fmt.Sprintf("http://%s/debug/pprof/%s?seconds=%d", address, kind, profileSeconds), nil)
	if err != nil {
		return err
	}
	response, err := http.DefaultClient.Do(request)
	if err != nil {
		return err
	}
	defer response.Body.Close()
	if response.StatusCode != http.StatusOK {
		return fmt.Errorf("%s: %s", request.URL, response.Status)
	}
	profile, err := io.ReadAll(response.Body)
	if err != nil {
		return err
	}
	return os.WriteFile(path, profile, 0o644)
}

func profileSelf(ctx context.Context, path string) error {
	var profile bytes.Buffer
	err := pprof.StartCPUProfile(&profile)
	if err != nil {
		return err
	}
	select {
	case <-ctx.Done():
	case <-time.After(profileSeconds * time.Second):
	}
	pprof.StopCPUProfile()
	return os.WriteFile(path, profile.Bytes(), 0o644)
}
