package state

import (
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"ledgerline/internal/core/wire"
)

// ordersKept is how long an order that has lapsed stays on show.
const ordersKept = 10 * time.Minute

// noteOrders follows an entry that has taken effect, and keeps the orders that are still to be carried out.
func (s *State) noteOrders(c *wire.Control) {
	for _, order := range c.Orders {
		order = proto.CloneOf(order)
		order.WallTime = s.WallTime
		s.Orders = slices.DeleteFunc(s.Orders, func(old *wire.Order) bool { return old.Executor == order.Executor })
		s.Orders = append(s.Orders, order)
	}
	s.Orders = slices.DeleteFunc(s.Orders, func(order *wire.Order) bool {
		return s.carriedOut(order) || s.WallTime-order.WallTime > int64(ordersKept)
	})
}

func (s *State) carriedOut(order *wire.Order) bool {
	if order.Kind == wire.Command_REBUILD {
		return order.Incarnation <= s.DirectiveOf(order.Executor).GetDecommissioned()
	}
	place := s.SeatOf(order.Executor)
	return place < 0 || s.Seats[place].Epoch != order.Epoch
}
