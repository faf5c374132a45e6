package gateway

import (
	"fmt"
	"math"
	"time"

	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/reflect/protoreflect"
	"google.golang.org/protobuf/types/known/timestamppb"

	"ledgerline/api"
	"ledgerline/meta"
)

var defaultModes = map[meta.Op]uint32{meta.OpCreate: 0o644, meta.OpMknod: 0o644, meta.OpMkdir: 0o755}

// A field of a given name means the same in every typed request. These are the
// ones that stand for a bit.
var (
	flagFields = map[protoreflect.Name]meta.Flags{
		"follow": meta.Follow, "no_replace": meta.NoReplace, "exchange": meta.Exchange, "must_exist": meta.MustExist,
		"override": meta.Override, "as_default": meta.Default, "created": meta.Created, "with_xattrs": meta.WithXattrs,
		"stepwise": meta.Stepwise, "whole": meta.Whole, "resume": meta.Resume, "hold": meta.AndHold,
		"no_symlinks": meta.NoSymlinks, "no_locator": meta.NoLocator, "with_history": meta.WithHistory,
		"abandon": meta.Abandon, "if_closed": meta.IfClosed,
	}
	accessFields = map[protoreflect.Name]meta.Access{"read": meta.Read, "write": meta.Write}
	setFields    = map[protoreflect.Name]meta.Set{
		"mode": meta.SetMode, "uid": meta.SetUID, "gid": meta.SetGID, "size": meta.SetSize,
		"digest": meta.SetContent, "locator": meta.SetContent, "atime": meta.SetAtime, "mtime": meta.SetMtime,
		"atime_now": meta.SetAtimeNow, "mtime_now": meta.SetMtimeNow,
	}
)

// impliedFlags are those of every typed request for an operation.
var impliedFlags = map[meta.Op]meta.Flags{meta.OpChanges: meta.WithDetails}

// requestOf converts a typed request. The result has yet to be checked.
func requestOf(op meta.Op, in proto.Message) (r *meta.Request, err error) {
	r = &meta.Request{Op: op, Flags: impliedFlags[op], Mode: defaultModes[op]}
	in.ProtoReflect().Range(func(field protoreflect.FieldDescriptor, value protoreflect.Value) bool {
		name := field.Name()
		r.Flags |= flagFields[name]
		r.Access |= accessFields[name]
		if op == meta.OpSetAttr || op == meta.OpClose {
			r.Set |= setFields[name]
		}
		if !setField(r, name, value) {
			err = fmt.Errorf("%w: %s is out of range", meta.Invalid, name)
		}
		return err == nil
	})
	if op == meta.OpRename && (r.RetainMode != 0 || r.Until != 0) {
		r.Flags |= meta.AndRetain
	}
	return r, err
}

// setField reports whether the value fits.
func setField(r *meta.Request, name protoreflect.Name, v protoreflect.Value) bool {
	switch name {
	case "path":
		r.Path = v.String()
	case "to_path":
		r.ToPath = v.String()
	case "name", "hold":
		r.Name = v.String()
	case "page":
		r.Name = string(v.Bytes())
	case "target", "locator":
		r.Value = v.String()
	case "value":
		r.Value = string(v.Bytes())
	case "digest":
		copy(r.Digest[:], v.Bytes())
		return len(v.Bytes()) == 0 || len(v.Bytes()) == len(r.Digest)
	case "type":
		return setEnum(&r.Type, v)
	case "lease_mode":
		return setEnum(&r.LeaseMode, v)
	case "lock_space":
		return setEnum(&r.Space, v)
	case "retain_mode":
		return setEnum(&r.RetainMode, v)
	case "atime":
		return setTime(&r.Atime, v)
	case "mtime":
		return setTime(&r.Mtime, v)
	case "until":
		return setTime(&r.Until, v)
	case "as":
		user := v.Message().Interface().(*api.User)
		r.As = &meta.User{UID: user.Uid, GID: user.Gid, Groups: user.Groups}
	default:
		setNumber(r, name, v)
	}
	return true
}

func setNumber(r *meta.Request, name protoreflect.Name, v protoreflect.Value) {
	switch name {
	case "session":
		r.Session = v.Uint()
	case "request_id":
		r.ID = v.Uint()
	case "unanswered":
		r.Unanswered = v.Uint()
	case "at":
		r.At = v.Uint()
	case "to_at":
		r.ToAt = v.Uint()
	case "handle":
		r.Handle = v.Uint()
	case "lease", "fence":
		r.Lease = v.Uint()
	case "if_inode":
		r.IfInode = v.Uint()
	case "if_version":
		r.IfVersion = v.Uint()
	case "files":
		r.Files = v.Uint()
	case "size", "bytes":
		r.Size = v.Uint()
	case "device":
		r.Device = v.Uint()
	case "cursor":
		r.Cursor = v.Uint()
	case "lock_start":
		r.Start = v.Uint()
	case "lock_length":
		r.Length = v.Uint()
	case "period_s":
		r.Period = v.Uint()
	case "mode":
		r.Mode = uint32(v.Uint())
	case "uid":
		r.UID = uint32(v.Uint())
	case "gid":
		r.GID = uint32(v.Uint())
	case "ttl_ms", "settle_ms":
		r.TTL = uint32(v.Uint())
	case "limit", "shares":
		r.Limit = uint32(v.Uint())
	}
}

func setEnum[T ~uint8](field *T, v protoreflect.Value) bool {
	*field = T(v.Enum())
	return v.Enum() >= 0 && v.Enum() <= math.MaxUint8
}

func setTime(nanos *int64, v protoreflect.Value) bool {
	t := v.Message().Interface().(*timestamppb.Timestamp).AsTime()
	*nanos = t.UnixNano()
	return time.Unix(0, *nanos).Equal(t)
}
