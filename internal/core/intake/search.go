package intake

import (
	"strings"

	"ledgerline/meta"
)

// firstPage is short, because a well chosen prefix is shared by few names.
const firstPage = 16

// operator is the gateway as a caller. Apart from trashView, it shows no client what it reads as one: a search
// only chooses a hint, and the executors check the client's own rights at that place.
var operator = (&meta.Caller{Name: "gateway", Admin: true}).Append(nil)

// search looks for a place of the file that a follow-up's request names by its number
// alone. It ends by sending the request again: with that place as its hint, or
// unchanged if the file has moved or gone, since only the request's own answer can say so.
type search struct {
	*followUp
	// first is the first place at which the caller was refused, and has directory 0 until then.
	first meta.Place
	// closed is the last directory in which it was. Places come in order of directory.
	closed uint64
}

func (s *search) found(place meta.Place) {
	s.request.HintAt = place.Directory
	s.request.HintName = place.Name
	s.sendRequest()
}

func (s *search) askPlaces(after meta.Place) {
	places := meta.Request{Op: meta.OpPlaces, At: s.request.At, HintAt: after.Directory, HintName: after.Name}
	s.ask(operator, places, func(reply *meta.Reply) {
		if len(reply.Places) == 1 && strings.HasSuffix(reply.Places[0].Name, "/") {
			short := reply.Places[0]
			prefix := strings.TrimSuffix(short.Name, "/")
			s.list(meta.Request{Op: meta.OpList, At: short.Directory, Name: prefix, Limit: firstPage}, prefix)
			return
		}
		s.try(reply.Places, reply.More)
	})
}

// list completes a short backlink, from the names that begin with its prefix.
func (s *search) list(page meta.Request, prefix string) {
	s.ask(operator, page, func(reply *meta.Reply) {
		for name, attr := range reply.Page.All() {
			if attr.Inode == s.request.At {
				s.found(meta.Place{Directory: page.At, Name: name})
				return
			}
		}
		if !reply.More || !strings.HasPrefix(reply.Page.Last, prefix) {
			s.sendRequest()
			return
		}
		page.Name = reply.Page.Last
		page.Limit = min(4*page.Limit, meta.MaxList)
		s.list(page, prefix)
	})
}

// try looks among one page of places for one that the caller can reach. Places in
// one directory have the same way, so a refusal at one stands for them all.
func (s *search) try(places []meta.Place, more bool) {
	if len(places) == 0 {
		s.giveUp()
		return
	}
	place := places[0]
	goOn := func() {
		switch {
		case len(places) > 1 || !more:
			s.try(places[1:], more)
		case place.Directory == s.closed:
			s.askPlaces(meta.Place{Directory: s.closed + 1})
		default:
			s.askPlaces(place)
		}
	}
	if place.Directory == s.closed {
		goOn()
		return
	}
	stat := meta.Request{Op: meta.OpStat, At: s.request.At, HintAt: place.Directory, HintName: place.Name, As: s.request.As}
	s.ask(s.who.encoded, stat, func(reply *meta.Reply) {
		switch reply.Code {
		case meta.OK, meta.NotFound:
			s.found(place)
		case meta.PlaceNeeded: // that link has gone
			goOn()
		default:
			s.noteRefusal(place)
			goOn()
		}
	})
}

func (s *search) noteRefusal(place meta.Place) {
	s.closed = place.Directory
	if s.first.Directory == 0 {
		s.first = place
	}
}

// giveUp has the executors refuse the request, by a place that the caller cannot reach.
func (s *search) giveUp() {
	if s.first.Directory == 0 {
		s.sendRequest()
		return
	}
	s.found(s.first)
}
