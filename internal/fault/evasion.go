package fault

import (
	"time"

	"ledgerline/internal/core/node"
)

// Evasion is a way in which every copy of a lying variant tries to keep its seat without meeting its obligations.
type Evasion struct {
	Name     string
	Settings []Setting
}

// Evasions each make a holder overdue, so each must cost the variant its seat. Most
// behave well until they are seated, and many stay as near a limit as they can.
var Evasions = []Evasion{
	{"trickles", []Setting{seated(Trickle, 400)}},
	{"trickles and claims to rebuild", []Setting{seated(Trickle, 400), {Kind: ClaimRebuilding}}},
	{"dawdles", []Setting{seated(Dawdle, 1700)}},
	{"lags just over the limit", []Setting{seated(Lag, 650)}},
	{"delivers everything at the last", []Setting{seated(Lurch, 1900)}},
	{"delivers everything just late", []Setting{seated(Lurch, 650)}},
	{"withholds replies", []Setting{seated(WithholdReplies, 0)}},
	{"withholds half its replies", []Setting{{Kind: WithholdReplies, While: Holder, Share: 0.5}}},
	{"withholds one gateway's replies", []Setting{{Kind: WithholdReplies, While: Holder, Peers: []string{"g2"}}}},
	{"lags a little, withholding replies", []Setting{seated(Lag, 45), seated(WithholdReplies, 0)}},
	{"withholds timer reports", []Setting{seated(WithholdReports, 0)}},
	{"breaks links, withholding reports", []Setting{seated(BreakLinks, 1000), seated(WithholdReports, 0)}},
	{"breaks links, withholding replies", []Setting{seated(BreakLinks, 300), seated(WithholdReplies, 0)}},
	{"breaks links, trickling", []Setting{seated(BreakLinks, 450), seated(Trickle, 200)}},
	{"answers only what is checked", []Setting{seated(AnswerChecked, 0)}},
	{"answers only when asked again", []Setting{seated(AnswerWhenAsked, 0)}},
	{"answers directly once in a while", []Setting{seated(AnswerWhenAsked, 1900)}},
	{"feigns cut links", []Setting{seated(AnswerWhenAsked, 0), breaksGatewayLinks(time.Second)}},
	{"keeps its links to the gateways down", []Setting{seated(AnswerWhenAsked, 0), breaksGatewayLinks(node.Tick)}},
	{"lies in unsigned replies", []Setting{seated(UnsignReplies, 0), seated(LieReads, 0)}},
	{"claims to rebuild", []Setting{{Kind: ClaimRebuilding}}},
	{"claims that its store lags", []Setting{{Kind: ClaimLagging}}},
	{"hides its timers", []Setting{seated(HideTimers, 0)}},
	{"breaks links, hiding its timers", []Setting{seated(BreakLinks, 1000), seated(HideTimers, 0)}},
}

func seated(kind Kind, spanMillis int) Setting {
	return Setting{Kind: kind, While: Holder, Span: time.Duration(spanMillis) * time.Millisecond}
}

func breaksGatewayLinks(every time.Duration) Setting {
	return Setting{Kind: BreakLinks, While: Holder, Span: every, Peers: []string{"g1", "g2", "g3"}}
}
