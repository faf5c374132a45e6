package main

import (
	"context"
	"fmt"
	"os"
	"regexp"
	"strings"
	"testing"
	"time"

	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protojson"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protodesc"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/descriptorpb"
	"google.golang.org/protobuf/types/dynamicpb"

	"ledgerline/client"
	"ledgerline/internal/daemon/pki"
	"ledgerline/meta"
)

// firstAPI returns the descriptors that clients were generated from at commit 1d15d76. They must never change.
func firstAPI() *protoregistry.Files {
	var set descriptorpb.FileDescriptorSet
	must(0, proto.Unmarshal(must(os.ReadFile("testdata/first-api.binpb")), &set))
	return must(protodesc.NewFiles(&set))
}

func TestTheAPIHasAllThatItFirstHad(t *testing.T) {
	firstAPI().RangeFilesByPackage("ledgerline.v1", func(file protoreflect.FileDescriptor) bool {
		for i := range file.Services().Len() {
			methods := file.Services().Get(i).Methods()
			for j := range methods.Len() {
				checkKept(t, methods.Get(j), protodesc.ToMethodDescriptorProto)
			}
		}
		checkTypesKept(t, file.Messages(), file.Enums())
		return true
	})
}

func checkTypesKept(t *testing.T, messages protoreflect.MessageDescriptors, enums protoreflect.EnumDescriptors) {
	for i := range messages.Len() {
		message := messages.Get(i)
		for j := range message.Fields().Len() {
			checkKept(t, message.Fields().Get(j), protodesc.ToFieldDescriptorProto)
		}
		checkTypesKept(t, message.Messages(), message.Enums())
	}
	for i := range enums.Len() {
		values := enums.Get(i).Values()
		for j := range values.Len() {
			checkKept(t, values.Get(j), protodesc.ToEnumValueDescriptorProto)
		}
	}
}

func checkKept[D protoreflect.Descriptor, P proto.Message](t *testing.T, first D, describe func(D) P) {
	found, _ := protoregistry.GlobalFiles.FindDescriptorByName(first.FullName())
	now, ok := found.(D)
	if !ok || !proto.Equal(describe(first), describe(now)) {
		t.Errorf("%s is gone, or has changed", first.FullName())
	}
}

// firstClient knows only the first API. It writes requests, and reads replies, as JSON without spaces.
type firstClient struct {
	conn    *grpc.ClientConn
	methods protoreflect.MethodDescriptors
}

func dialAsAtFirst(t *testing.T, configPath string) firstClient {
	config := must(client.LoadConfig(configPath))
	cell := config.Cells[0]
	identity := must(pki.ReadCredentials(config.Authority, config.Certificate, config.Key))
	conn := must(grpc.NewClient("passthrough:///"+cell.Gateways[0], grpc.WithTransportCredentials(credentials.NewTLS(identity.ClientConfig(cell.Name)))))
	t.Cleanup(func() { conn.Close() })
	service := must(firstAPI().FindDescriptorByName("ledgerline.v1.Metadata")).(protoreflect.ServiceDescriptor)
	return firstClient{conn, service.Methods()}
}

// start sends a request, and returns a function that gives each reply or error.
func (c firstClient) start(ctx context.Context, name, fields string) func() string {
	method := c.methods.ByName(protoreflect.Name(name))
	request := dynamicpb.NewMessage(method.Input())
	must(0, protojson.Unmarshal([]byte("{"+fields+"}"), request))
	stream := must(c.conn.NewStream(ctx, &grpc.StreamDesc{ServerStreams: method.IsStreamingServer()}, "/ledgerline.v1.Metadata/"+name))
	must(0, stream.SendMsg(request))
	must(0, stream.CloseSend())
	return func() string {
		reply := dynamicpb.NewMessage(method.Output())
		err := stream.RecvMsg(reply)
		if err != nil {
			return status.Convert(err).Message()
		}
		return strings.ReplaceAll(string(must(protojson.Marshal(reply))), " ", "")
	}
}

// firstCalls make every unary call of the first API as uid 1000. Each pattern must match
// its reply, and a named group in it stands for what it matched in all that follows.
var firstCalls = []struct{ method, request, pattern string }{
	{"OpenSession", `"ttlMs":600000`, `"session":"(?P<session>\d+)"`},
	{"KeepAlive", `"session":$session`, `^{}$`},
	{"Mkdir", `"at":$top,"path":"d"`, `"inode":"(?P<dir>\d+)".*"DIRECTORY"`},
	{"Create", `"at":$dir,"path":"f","size":5,"locator":"l",$once`, `"inode":"(?P<file>\d+)".*"parent":"$dir"`},
	{"Create", `"at":$dir,"path":"f"`, `^EXISTS`},
	{"Stat", `"at":$file`, `"inode":"$file".*"size":"5","parent":"$dir".*"locator":"l"`},
	{"Stat", `"at":$dir,"path":".."`, `"inode":"$top"`},
	{"SetAttr", `"at":$file,"mode":384`, `"mode":384.*"version":"(?P<version>\d+)"`},
	{"SetXattr", `"at":$file,"name":"k","value":"dg==","ifVersion":$version`, `"xattrs":1`},
	{"SetAttr", `"at":$file,"size":0,"ifVersion":$version`, `^VERSION_MISMATCH`},
	{"SetXattr", `"at":$file,"name":"large","value":"$large"`, `"xattrs":2`},
	{"GetXattr", `"at":$file,"name":"large"`, `"value":"$large"`},
	{"ListXattr", `"at":$file`, `"k","large"`},
	{"RemoveXattr", `"at":$file,"name":"large"`, `"xattrs":1`},
	{"Symlink", `"at":$dir,"path":"s","target":"f"`, `"inode":"(?P<link>\d+)".*"target":"f"`},
	{"Readlink", `"at":$link`, `"target":"f"`},
	{"Symlink", `"at":$dir,"path":"t","target":"s"`, `"SYMLINK"`},
	{"Stat", `"at":$dir,"path":"t","follow":true`, `"inode":"$file"`},
	{"Mknod", `"at":$dir,"path":"p","type":"FIFO"`, `"FIFO"`},
	{"List", `"at":$dir,"limit":2`, `"name":"f".*"name":"p".*"nextPage":"(?P<page>[^"]+)"`},
	{"List", `"at":$dir,"page":"$page"`, `^{"entries":\[{"name":"s".*"name":"t"`},
	{"Rename", `"at":$dir,"path":"f","toAt":$top,"toPath":"g"`, `^{}$`},
	{"Stat", `"at":$file`, `"parent":"$top"`},
	{"Link", `"at":$file,"toAt":$dir,"toPath":"h"`, `"nlink":"2"`},
	{"Unlink", `"at":$top,"path":"g"`, `^{}$`},
	{"Open", `"at":$file,"write":true,$once`, `"parent":"$dir".*"handle":"(?P<handle>\d+)"`},
	{"Acquire", `"at":$file,"leaseMode":"EXCLUSIVE","ttlMs":600000,$once`, `"lease":"(?P<lease>\d+)","inode":"$file"`},
	{"Renew", `"lease":$lease,"ttlMs":600000,$once`, `"lease":"$lease"`},
	{"GetLease", `"lease":$lease`, `"session":"$session"`},
	{"Unlink", `"at":$dir,"path":"h"`, `^{}$`},
	{"SetAttr", `"handle":"$handle","size":0,"fence":$lease,$once`, `"inode":"$file"`},
	{"Stat", `"at":$file`, `"gid":1000,"version"`}, // no links, no size and no parent
	{"Release", `"lease":$lease,$once`, `^{}$`},
	{"Close", `"handle":"$handle",$once`, `^{}$`},
	{"Stat", `"at":$file`, `^NOT_FOUND`},
	{"Stat", `"at":$prefixed`, `"inode":"$prefixed".*"parent":"$top"`},
	{"Retain", `"at":$prefixed,"retainMode":"GOVERNANCE","until":"$tomorrow"`, `"GOVERNANCE"`},
	{"Unlink", `"at":$top,"path":"prefixed"`, `^RETAINED`},
	{"Hold", `"at":$prefixed,"name":"case"`, `^NOT_PERMITTED`},
	{"Unhold", `"at":$prefixed,"name":"case"`, `^NOT_PERMITTED`},
	{"Rmdir", `"at":$top,"path":"d"`, `^NOT_EMPTY`},
	{"Nonce", `$once`, `"value":".{44}"`},
	{"Changes", `"at":$top,"cursor":$cursor,"limit":1`, `"CREATED".*"caller":"alice","uid":1000,"inode":"$dir","path":"d".*"more":true`},
	{"CloseSession", `"session":$session`, `^{}$`},
	{"KeepAlive", `"session":$session`, `^SESSION_ENDED`},
}

// testFirstAPI has a client of the first API use a real cell, mostly by bare inode numbers.
func testFirstAPI(t *testing.T, config string) {
	ctx, cancel := context.WithTimeout(t.Context(), 2*time.Minute)
	defer cancel()
	_, session := openSessionWith(t, config)
	top := must(session.Mkdir(ctx, "/first", 0o700)).Inode
	_, admin := openSessionWith(t, os.Getenv(configVariable)) // only an administrator can give a prefix
	deposit := &meta.Request{Op: meta.OpCreate, Path: "/first/prefixed", Prefix: 2, As: &meta.User{UID: 1000, GID: 1000}}
	prefixed := must(admin.Do(ctx, deposit)).Attr.Inode
	known := map[string]string{
		"top": fmt.Sprint(top), "prefixed": fmt.Sprint(prefixed), "large": strings.Repeat("eHh4", meta.LightValue),
		"tomorrow": time.Now().UTC().Add(24 * time.Hour).Format(time.RFC3339),
	}
	fill := func(text string) string { return os.Expand(text, func(name string) string { return known[name] }) }
	expect := func(what, reply, pattern string) {
		expression := regexp.MustCompile(fill(pattern))
		groups := expression.FindStringSubmatch(reply)
		if groups == nil {
			t.Fatalf("%s gave %.1000s, want %.1000s", what, reply, expression)
		}
		for i, name := range expression.SubexpNames() {
			known[name] = groups[i]
		}
	}

	c := dialAsAtFirst(t, config)
	next := c.start(ctx, "Watch", fill(`"at":$top`))
	expect("Watch", next(), `^{"cursor":"(?P<cursor>\d+)"}`)
	for i, call := range firstCalls {
		known["once"] = fmt.Sprintf(`"session":%s,"requestId":%d`, known["session"], i+1)
		expect(call.method+" "+call.request, c.start(ctx, call.method, fill(call.request))(), call.pattern)
	}
	var streamed string
	for !strings.Contains(streamed, `"path":"prefixed"`) {
		reply := next()
		expect("Watch", reply, `"cursor"`)
		streamed += reply
	}
	expect("Watch", streamed, `"CREATED".*"path":"d/f".*"MOVED_FROM".*"MOVED_TO".*"path":"g".*"REMOVED".*"path":"d/h"`)
	expect("a second Watch", c.start(ctx, "Watch", fill(`"at":$top,"cursor":$cursor`))(), `"sequence":"$cursor","kind":"CREATED"`)
	expect("Unwatch", c.start(ctx, "Unwatch", fill(`"at":$top`))(), `^{}`)
}
