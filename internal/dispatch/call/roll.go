package call

import (
	"cmp"
	"fmt"
	"strings"

	"floodlight.example/floodlight"
)

// SafeText is that of a check-in whose sender wrote nothing. The page translates it.
const SafeText = "I am safe"

// ComposeCheckIn writes the body that says that somebody is safe. Send it as a status.
func ComposeCheckIn(who Speaker, name, text string) (Body, error) {
	b := Body{
		Safe: true, Name: strings.Join(strings.Fields(name), " "), Text: cmp.Or(strings.TrimSpace(text), SafeText),
		Device: who.devices()[0], Via: short(who.Via, MaxPlaceBytes),
	}
	return b, b.checkNamed()
}

// ComposeSignOn writes a crew's word that it is on duty, or off.
func ComposeSignOn(who Speaker, name string, at *Position, off bool) (Body, error) {
	b := Body{
		Act: SignOn, Call: NoCall, Name: strings.Join(strings.Fields(name), " "), At: at, DeskKeys: DeskKeys{Off: off},
		Device: who.devices()[0], Via: short(who.Via, MaxPlaceBytes),
	}
	return b, b.checkNamed()
}

func (b Body) checkNamed() error {
	if b.Name == "" {
		return fmt.Errorf("%w: it needs a name", ErrMalformed)
	} else if err := b.CheckDetails(); err != nil {
		return fmt.Errorf("%w: %w", ErrMalformed, err)
	}
	return b.Fit()
}

// ChecksIn reports whether a message says that somebody is safe. No SOS does.
func (p *Post) ChecksIn() bool {
	return p.Safe && p.Name != "" && p.Act == "" && p.Message.Kind == floodlight.KindStatus
}

// Strikes reports whether a message takes another off its list.
func (p *Post) Strikes(other *Post) bool {
	named := p.Seen == other.Message.ID || p.Crew == other.Speaker() && p.Kind == string(other.Act) && p.Kind != "" && other.Order() < p.Seq
	return p.Act == Strike && named && (p.Verified != "" || authorOf(p) == authorOf(other))
}

// Speaker is the phone, or the station, that sent a message.
func (p *Post) Speaker() Crew { return CrewOf(p.Message.Origin, p.Device) }

// ComposeStrike also strikes the earlier words of a station or a crew, since a full node may keep only one of those.
func ComposeStrike(target *Post) Body {
	b := Body{Act: Strike, Call: NoCall, Seq: 1, Seen: target.Message.ID}
	if target.Act != "" {
		b.Crew, b.Kind, b.Seq = target.Speaker(), string(target.Act), max(target.Order(), 1)
	}
	return b
}
