package gateway

import (
	"maps"
	"reflect"
	"strings"
	"testing"

	"google.golang.org/grpc/credentials"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/reflect/protoregistry"
	"google.golang.org/protobuf/types/known/timestamppb"

	"ledgerline/api"
	"ledgerline/internal/core/intake"
	"ledgerline/internal/core/wire"
	"ledgerline/meta"
)

// Fields are converted by name, so the compiler cannot notice one that is forgotten.
func TestNoFieldOfATypedRequestIsIgnored(t *testing.T) {
	methods := api.File_api_ledgerline_proto.Services().ByName("Metadata").Methods()
	ops := map[string]meta.Op{"CreateOpen": meta.OpCreate, "SetAttrClose": meta.OpClose, "EndSessions": meta.OpRevoke, "Arrivals": meta.OpMoves}
	for op := meta.OpStat; op <= meta.LastOp; op++ {
		// Gateways look for places and pin them themselves, only the Go client follows moves, caches and uses the trash and the audit log, and the name Revoke was taken.
		if op != meta.OpPlaces && op != meta.OpPin && op != meta.OpMoves && op != meta.OpRevoke && op < meta.OpTrash {
			ops[op.String()] = op
		}
	}
	for name, op := range ops {
		kind, _ := protoregistry.GlobalTypes.FindMessageByName(methods.ByName(protoreflect.Name(name)).Input().FullName())
		blank, _ := requestOf(op, kind.New().Interface())
		for fields, i := kind.Descriptor().Fields(), 0; i < fields.Len(); i++ {
			in := kind.New()
			in.Set(fields.Get(i), sample(fields.Get(i)))
			if got, err := requestOf(op, in.Interface()); err != nil || reflect.DeepEqual(got, blank) {
				t.Errorf("%v ignores %s (%v)", name, fields.Get(i).Name(), err)
			}
		}
	}
}

func sample(field protoreflect.FieldDescriptor) protoreflect.Value {
	if field.Name() == "as" {
		return protoreflect.ValueOf(new(api.User).ProtoReflect())
	}
	return protoreflect.ValueOf(map[protoreflect.Kind]any{
		protoreflect.BoolKind: true, protoreflect.EnumKind: protoreflect.EnumNumber(1),
		protoreflect.Uint32Kind: uint32(1), protoreflect.Uint64Kind: uint64(1),
		protoreflect.StringKind: "x", protoreflect.BytesKind: []byte(strings.Repeat("x", 32)),
		protoreflect.MessageKind: (&timestamppb.Timestamp{Seconds: 1}).ProtoReflect(),
	}[field.Kind()])
}

// Whatever a frame holds: only valid calls in the sender's own name are
// submitted, every tag is answered once, and the account ends at zero.
func FuzzPipeline(f *testing.F) {
	stat := api.AppendItem(nil, 1, (&meta.Request{Op: meta.OpStat, Path: "/a"}).Append(nil))
	f.Add(stat)
	f.Add(api.AppendItem(stat, 1, (&meta.Request{Op: meta.OpRenew, Session: 1, ID: 2, Lease: 3, TTL: 99}).Append(nil)))
	f.Add(api.AppendItem(stat, 2, (&meta.Request{Op: meta.OpMkdir, Path: "b", As: new(meta.User)}).Append(nil)))
	f.Add(stat[:len(stat)-1])
	f.Add([]byte{0, 0})
	caller := meta.Caller{Name: "ada", User: meta.User{UID: 7, Groups: []uint32{1}}}
	f.Fuzz(func(t *testing.T, items []byte) {
		cell, a := newStalled(), newAccount("ada", quota{Quota: intake.Quota{Calls: 8, CallBytes: 1 << 10, Bulky: 8, FollowUps: 8}, replyBytes: 1 << 20})
		g, env := cell.gateway, cell.env
		g.post = func(event func()) { event() }
		p := newPipeline(g, newIdentity(g, caller, credentials.TLSInfo{}, a), func() {})
		asked, answered := map[uint64]int{}, map[uint64]int{}
		if p.accept(items) == nil {
			countTags(items, asked)
		}
		g.Flush()
		for _, bundle := range env.bundles {
			for item := range wire.Items(bundle.Calls) {
				var call meta.Call
				if err := call.Decode(string(item)); err != nil || !reflect.DeepEqual(call.Caller, caller) || call.Op.IsRead() != bundle.Reads {
					t.Fatalf("submitted %+v (%v)", call, err)
				}
			}
			refusal := &wire.Refusal{Reason: wire.Refusal_NO_MAJORITY, Bundles: []uint64{bundle.Id}}
			g.Receive(leader, &wire.Message{Body: &wire.Message_Refusal{Refusal: refusal}})
		}
		p.outbox.finish(nil)
		finished, _ := p.outbox.drain(func(items []byte) error {
			countTags(items, answered)
			return nil
		})
		if !finished || !maps.Equal(asked, answered) || a.Calls.Load()|a.CallBytes.Load()|a.replyBytes.Load() != 0 {
			t.Fatalf("finished: %v; asked %v; answered %v; account %+v", finished, asked, answered, a)
		}
	})
}

func countTags(items []byte, counts map[uint64]int) {
	for tag, _, rest, ok := api.CutItem(items); ok; tag, _, rest, ok = api.CutItem(rest) {
		counts[tag]++
	}
}
