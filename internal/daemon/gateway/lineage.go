package gateway

import (
	"context"

	"ledgerline/api"
	"ledgerline/meta"
)

func (s cellService) Lineage(ctx context.Context, request *api.LineageRequest) (*api.LineageReply, error) {
	if request.Past && !identityOf(ctx).admin {
		return nil, api.StatusError(meta.NotPermitted)
	}
	heard, err := s.picture(ctx)
	if err != nil {
		return nil, err
	}
	if !heard.fresh {
		return nil, api.StatusError(meta.NoMajority)
	}
	reply := &api.LineageReply{Round: heard.view.GetRound()}
	if heard.view.GetReign() == 0 {
		return reply, nil
	}
	reigns := heard.history.GetReigns()
	if len(reigns) == 0 || reigns[len(reigns)-1].Id != heard.view.Reign {
		return nil, api.StatusError(meta.NoMajority) // the history is on its way
	}
	if !request.Past {
		reigns = reigns[len(reigns)-1:]
	}
	for _, reign := range reigns {
		reply.Reigns = append(reply.Reigns, &api.Reign{Id: reign.Id, Began: reign.Began, Ended: reign.Ended})
	}
	reply.Reigns[len(reigns)-1].Ended = 0
	return reply, nil
}
