package capxml

import (
	"cmp"
	"regexp"
	"slices"
	"strings"
	"time"

	"floodlight.example/floodlight/internal/dispatch/call"
)

const (
	paragraphBreak = "\n\n"
	blockBreak     = "\n\n———\n\n"
	exerciseMark   = "EXERCISE. "
	cancelMark     = "CANCELLED. "
	allClearMark   = "ALL CLEAR. "
	// lastYear is the last that a notice can end in. Senders write later ones for "never".
	lastYear = 2105
)

// The parameters that are read, which are those of IPAWS and of weather services.
const (
	longText  = "CMAMlongtext"
	shortText = "CMAMtext"
	eventCode = "VTEC"
	// tsunamiCode counts only for its end. Its senders reword their area in each alert, so VTEC's rule for areas would end none.
	tsunamiCode       = "NWSVTEC"
	zoneCode          = "UGC"
	eventEnd          = "eventEndingTime"
	expiredReferences = "expiredReferences"
)

// vtec finds the action and the end in a US weather service's code, such as /O.EXT.KTFX.FL.W.0016.240305T0004Z-240306T1200Z/.
var vtec = regexp.MustCompile(`/[A-Z]\.([A-Z]{3})\.[A-Z]{4}\.[A-Z]{2}\.[A-Z]\.\d{4}\.\d{6}T\d{4}Z-(\d{6}T\d{4}Z)/`)

func goesOn(event []string) bool { return !slices.Contains([]string{"CAN", "EXP", "UPG"}, event[1]) }

func (in *info) language() string { return cmp.Or(strings.TrimSpace(in.Language), "en-US") }

func (all blocks) without(unwanted func(info) bool) blocks {
	return slices.DeleteFunc(slices.Clone(all), unwanted)
}

func (all blocks) in(language string) blocks {
	return all.without(func(in info) bool {
		has, wanted := strings.ToLower(in.language())+"-", strings.ToLower(language)+"-"
		return language != "" && !strings.HasPrefix(has, wanted) && !strings.HasPrefix(wanted, has)
	})
}

// parameter ignores case, since senders write both CMAMtext and CMAMText.
func (in *info) parameter(name string) string {
	var values []string
	for _, p := range in.Parameters {
		if strings.EqualFold(strings.TrimSpace(p.Name), name) {
			values = append(values, strings.TrimSpace(p.Value))
		}
	}
	return join("\n", slices.Compact(values)...)
}

func (in *info) asks(response string) bool {
	return slices.ContainsFunc(in.Response, func(r string) bool { return strings.TrimSpace(r) == response })
}

// order is what a headline may leave to the response types to say. An order overrules an all-clear.
func (in *info) order() string {
	return textIf(in.asks("Evacuate"), "EVACUATE. ") + textIf(in.asks("Shelter"), "TAKE SHELTER. ")
}

func (in *info) allClear() bool { return in.asks("AllClear") && in.order() == "" }

func (in *info) priority() call.Priority {
	switch severity := strings.TrimSpace(in.Severity); {
	case in.allClear():
		return call.Low
	case in.order() != "" || severity == "Extreme":
		return call.High
	case severity == "Minor":
		return call.Low
	}
	return call.Normal
}

// end is when the danger ends, or zero if that is open. A weather service's <expires> only says when a fresh
// alert is due, and none will come once the internet has gone.
func (in *info) end() (end time.Time, err error) {
	element, text := "expires", strings.TrimSpace(in.Expires)
	if ending := in.parameter(eventEnd); ending != "" && !in.allClear() {
		element, text = eventEnd, ending
	} else if !in.allClear() {
		for _, event := range vtec.FindAllStringSubmatch(in.parameter(eventCode)+in.parameter(tsunamiCode), -1) {
			if goesOn(event) {
				ends, _ := time.Parse("060102T1504Z", event[2])
				if ends.IsZero() { // all zeros, for "until further notice", is no time
					return ends, nil
				} else if ends.After(end) {
					end = ends
				}
			}
		}
		if !end.IsZero() {
			return end, nil
		}
	}
	if text != "" {
		end, err = parseTime(element, text)
	}
	if end.UTC().Year() > lastYear {
		return time.Time{}, nil
	}
	return end, err
}

// phoneText is what was written for phones, which may be all that an alert says.
func (in *info) phoneText() string {
	return prose(cmp.Or(in.parameter(longText), in.parameter(shortText)))
}

// words puts what to do and where before the description, which may run to several messages.
// It has few labels, since the alert may be in any language.
func (in *info) words() (string, error) {
	begins := cmp.Or(strings.TrimSpace(in.Onset), strings.TrimSpace(in.Effective))
	if begins != "" {
		t, err := parseTime("onset> or <effective", begins)
		if err != nil {
			return "", err
		}
		begins = t.Format("From 2006-01-02 15:04 UTC-07:00")
	}
	headline, instruction, description := cmp.Or(prose(in.Headline), prose(in.Event)), prose(in.Instruction), prose(in.Description)
	short := in.phoneText()
	short = textIf(!slices.Contains([]string{headline, instruction, description}, short), short)
	opening := []string{in.order() + headline, short, instruction, in.areaLine()}
	if in.allClear() { // nobody should read on without knowing where
		opening = []string{allClearMark + headline, in.areaLine(), short, instruction}
	}
	return join(paragraphBreak, append(opening, begins, description, prose(in.SenderName), prose(in.Contact))...), nil
}

// prose drops the indentation that XML's layout adds, and keeps the line breaks.
func prose(text string) string {
	lines := strings.Split(strings.TrimSpace(text), "\n")
	for i, line := range lines {
		lines[i] = squeeze(line)
	}
	return strings.Join(lines, "\n")
}

func squeeze(text string) string { return strings.Join(strings.Fields(text), " ") }
