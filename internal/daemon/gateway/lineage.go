package gateway

import (
	"context"

	"ledgerline/api"
	"ledgerline/meta"
)

func (s cellService) Lineage(ctx context.Context, request *api.LineageRequest) (*api.LineageReply, error) {
	if request.Past && !identityOf(ctx).admin {
		return nil, needAdmin(ctx, "copy the cell") // which begins with this
	}
	heard, err := s.picture(ctx)
	if err != nil {
		return nil, err
	}
	if !heard.fresh {
		return nil, api.StatusError(meta.NoMajority)
	}
	reply := &api.LineageReply{Round: heard.view.GetRound(), Time: heard.view.GetWallTime()}
	if heard.view.GetEra() == 0 {
		return reply, nil
	}
	eras := heard.history.GetEras()
	if len(eras) == 0 || eras[len(eras)-1].Id != heard.view.Era {
		return nil, api.StatusError(meta.NoMajority) // the history is on its way
	}
	if !request.Past {
		eras = eras[len(eras)-1:]
	}
	for _, era := range eras {
		reply.Reigns = append(reply.Reigns, &api.Reign{Id: era.Id, Began: era.Began, Ended: era.Ended})
	}
	reply.Reigns[len(eras)-1].Ended = 0
	return reply, nil
}
