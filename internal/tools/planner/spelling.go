package planner

import (
	"cmp"
	"errors"
	"net/netip"
	"regexp"
	"slices"
	"strings"
	"unicode"

	"golang.org/x/net/idna"
	"golang.org/x/text/cases"
	"golang.org/x/text/unicode/norm"

	"ledgerline/internal/daemon/cluster"
)

// People spell one host or site in many ways. Taken for two, it could get two monitors, or every copy of a variant.
// So a cluster file's spellings are settled as it is read, and all later code compares plain strings (journal/one-host-however-it-is-spelt.md).

var (
	// hostNames allows underscores and double hyphens, as resolvers do.
	hostNames = idna.New(idna.MapForLookup(), idna.StrictDomainName(false), idna.CheckHyphens(false))
	hostName  = regexp.MustCompile(`^[a-z0-9_-]+(\.[a-z0-9_-]+)*$`)
	// numeric matches what some programs take for an IPv4 address, such as 127.1 or 0x7f000001.
	numeric = regexp.MustCompile(`^(\d+|0x[0-9a-f]*)(\.(\d+|0x[0-9a-f]*))*$`)
	// padded matches a number that its leading zeros leave the same, whether or not they make it octal.
	padded      = regexp.MustCompile(`\b0+([0-7])\b`)
	endsInDigit = regexp.MustCompile(`\p{Nd}$`)
)

// tidy undoes what cannot be seen: other Unicode forms of a letter, characters of no width, and surrounding space.
func tidy(text string) string {
	return strings.TrimSpace(strings.Map(func(r rune) rune {
		if unicode.In(r, unicode.Cf, unicode.Variation_Selector) {
			return -1
		}
		return r
	}, norm.NFKC.String(text)))
}

// usualHost returns the one spelling of a host that a new machine gets.
func usualHost(typed string) (string, error) {
	host := tidy(typed)
	if strings.HasPrefix(host, "[") && strings.HasSuffix(host, "]") {
		host = host[1 : len(host)-1]
	}
	ip, err := netip.ParseAddr(host)
	if err == nil {
		return ip.Unmap().String(), nil
	}
	host, err = hostNames.ToASCII(host)
	host = strings.TrimSuffix(host, ".")
	switch {
	case host == "":
		return "", errors.New("it needs a host of its own")
	case err != nil || !hostName.MatchString(host):
		return "", errors.New("its host must be only a name or an IP address: ports follow from first_port")
	case !numeric.MatchString(host):
		return host, nil
	}
	ip, err = netip.ParseAddr(padded.ReplaceAllString(host, "$1"))
	if err != nil {
		return "", errors.New("programs differ on what that address means: write four numbers from 0 to 255, without leading zeros")
	}
	return ip.String(), nil
}

// hostKey is the same for all spellings of a host. It asks no resolver, whose answer may differ on each machine.
func hostKey(spelt string) string {
	host, _ := usualHost(spelt) // one that has none is only itself
	if slices.Contains([]string{"localhost", "localhost.localdomain", "::1"}, host) {
		return "127.0.0.1"
	}
	return cmp.Or(host, spelt)
}

// siteKey is the same for all spellings of a site, whatever parts its words, if anything does.
func siteKey(spelt string) string {
	folded := norm.NFKC.String(cases.Fold().String(tidy(spelt)))
	words := strings.FieldsFunc(folded, func(r rune) bool {
		return unicode.IsSpace(r) || unicode.In(r, unicode.Dash, unicode.Pc, unicode.Terminal_Punctuation, unicode.Quotation_Mark)
	})
	var key string
	for _, word := range words {
		if endsInDigit.MatchString(key) && unicode.IsDigit([]rune(word)[0]) {
			key += " " // rack 1-12 is not rack 11-2
		}
		key += word
	}
	return key
}

// settleHost gives a machine its host and its name. One that is deployed keeps the spelling that it has, since another would count
// as a move, and the name that followed from that. It reports whether the file has the very host that is deployed under that name.
func (h *Host) settleHost(running *cluster.Layout) (isDeployed bool, err error) {
	typed := h.Address
	h.Address, err = usualHost(typed)
	for _, m := range running.Machines {
		host := running.HostOf(m)
		isNamed := m.Name == h.Name || h.Name == "" && m.Name == nameFor(host)
		switch {
		case !isNamed || host == "":
		case host == typed:
			h.Name, h.Address = m.Name, host
			return true, nil
		case err == nil && hostKey(host) == hostKey(typed):
			h.Name = m.Name
			if canBeDialled(host) { // or else this is its correction
				h.Address = host
			}
		}
	}
	h.Name = cmp.Or(h.Name, nameFor(h.Address))
	return false, err
}

func canBeDialled(host string) bool {
	_, err := netip.ParseAddr(host)
	isASCII := !strings.ContainsFunc(host, func(r rune) bool { return r > unicode.MaxASCII })
	host = strings.TrimSuffix(strings.ToLower(host), ".")
	return err == nil || isASCII && hostName.MatchString(host) && !numeric.MatchString(host)
}

// settleSites gives all machines of a site its first spelling. The deployed ones come first, so that an edit of case restarts no node.
func (p *Plan) settleSites(running *cluster.Layout) {
	first := map[string]string{}
	settle := func(site string) string {
		key := siteKey(site)
		first[key] = cmp.Or(first[key], site)
		return first[key]
	}
	for _, m := range running.Machines {
		settle(m.Site)
	}
	for i, h := range p.Hosts {
		p.Hosts[i].Site = tidy(h.Site)
		if p.Hosts[i].Site != "" {
			p.Hosts[i].Site = settle(p.Hosts[i].Site)
		}
	}
}

// plainWords respells the names of roles or cells, all of which are in lower case.
func plainWords(words []string) {
	for i, word := range words {
		words[i] = strings.ToLower(tidy(word))
	}
}
