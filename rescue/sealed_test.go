package rescue_test

import (
	"bytes"
	"errors"
	"fmt"
	"io/fs"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"testing"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/act"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/index"
	"floodlight.example/floodlight/internal/dispatch/roll"
	"floodlight.example/floodlight/internal/mesh/compact"
	"floodlight.example/floodlight/internal/mesh/wire"
)

const marker = "under the heron"

var private = call.Intent{Text: "In the attic", Name: "Ann Lee", Private: "The key is " + marker, At: &call.Position{Lat: 38.314, Lon: -76.421}}

// inSealingParish has desks that are stations, as the county's guide leaves them.
func inSealingParish(t *testing.T, story func(*parish)) {
	inParish(t, func(p *parish) {
		for _, m := range p.nodes {
			p.check(m.Herald.Set(p.t.Context(), roll.Setting{Name: "Courthouse", Kind: roll.Desk}))
		}
		p.settle()
		story(p)
	})
}

func (m *member) calls(device string, in call.Intent, key string) floodlight.ID {
	m.p.t.Helper()
	saved, err := m.Writer.Call(m.p.t.Context(), speaker(device), in, key)
	m.p.check(err)
	m.p.settle()
	return saved.Call
}

func (m *member) reads(id floodlight.ID) bool {
	c := m.row(id)
	return strings.Contains(fmt.Sprint(c.Text, c.Updates), marker)
}

func (p *parish) wantReaders(when string, id floodlight.ID, readers map[string]*member, others map[string]*member) {
	p.t.Helper()
	for name, m := range readers {
		if !m.reads(id) {
			p.t.Errorf("%s, %s reads only %q, which is %s", when, name, m.row(id).Text, m.row(id).Sealed)
		}
	}
	for name, m := range others {
		if m.reads(id) {
			p.t.Errorf("%s, %s reads it", when, name)
		}
	}
}

func (m *member) hasOnDisk(text string) (found bool) {
	m.p.check(fs.WalkDir(os.DirFS(m.dir), ".", func(name string, _ fs.DirEntry, err error) error {
		content, _ := os.ReadFile(filepath.Join(m.dir, name)) // a folder has none
		found = found || bytes.Contains(content, []byte(text))
		return err
	}))
	return found
}

// overheard is all that the node has sent, and each compact body in that again in full.
func (m *member) overheard() (all []byte) {
	m.mu.Lock()
	defer m.mu.Unlock()
	for _, run := range m.streams {
		for _, stream := range run {
			all = append(all, stream...)
			wire.Scan(stream, func(t wire.Type, payload []byte) {
				if short := wire.CompactBody(payload); t == wire.TypeMessage && short != nil {
					all = append(all, must(compact.Expand(nil, short))...)
				}
			})
		}
	}
	return all
}

// wantHidden looks on every disk and in every frame. Both must show what is open, or the search proves nothing.
func (p *parish) wantHidden(open string, secrets ...string) {
	p.t.Helper()
	var frames []byte
	for _, m := range p.nodes {
		frames = append(frames, m.overheard()...)
		if slices.ContainsFunc(secrets, m.hasOnDisk) || !m.hasOnDisk(open) {
			p.t.Errorf("the disk of node %d has one of %q, or lacks %q", m.addr, secrets, open)
		}
	}
	if sent := func(text string) bool { return bytes.Contains(frames, []byte(text)) }; slices.ContainsFunc(secrets, sent) || !sent(open) {
		p.t.Errorf("the frames have one of %q, or lack %q", secrets, open)
	}
}

func (m *member) backUp() (restore func() error) {
	to := m.p.t.TempDir()
	m.restart(func() error { return os.CopyFS(to, os.DirFS(m.dir)) })
	return func() error { return errors.Join(os.RemoveAll(m.dir), os.CopyFS(m.dir, os.DirFS(to))) }
}

func TestOnlyTheCountyReadsHerPrivateBox(t *testing.T) {
	inSealingParish(t, func(p *parish) {
		restore := p.spare.backUp()
		caller, stranger, neighbour := p.add(), p.stranger(), p.add()
		boat, lost := p.desk.enrol(p.add(), act.Enrolment{Name: "Boat 7"}), p.spare.enrol(p.add(), act.Enrolment{Name: "Boat 8"})
		readers := map[string]*member{"she": caller, "the desk": p.desk, "the spare": p.spare, "the crew": boat}

		p.desk.reach(false)
		p.spare.reach(false)
		first := caller.calls("", private, "")
		p.wantReaders("with no desk in reach", first, map[string]*member{"the crew": boat, "the other": lost}, map[string]*member{"a stranger": stranger})
		p.desk.reach(true)
		p.spare.reach(true)
		neighbour.say("", first, going)
		p.wantReaders("at first", first, readers, map[string]*member{"a stranger": stranger, "a neighbour who is going": neighbour})
		if c := stranger.row(first); c.Sealed != call.SealClosed || c.Name != "" || c.Text != call.SealedWords || *c.At != *private.At {
			t.Errorf("a stranger sees %+v", c)
		}

		p.desk.revoke(lost, false)
		second := caller.calls("another", private, "")
		late := p.spare.enrol(p.add(), act.Enrolment{Name: "Boat 9"})
		readers["a crew that was enrolled later"] = late
		p.spare.restart(restore)
		p.settle()
		p.wantReaders("under the old key", first, readers, nil)
		p.wantReaders("under the new one", second, readers, map[string]*member{"the revoked crew": lost})
		p.wantHidden("38.314", marker, "Ann Lee")
		for m, want := range map[*member]int{p.desk: 2, lost: 1, stranger: 0} {
			m.read(func(v *index.View) {
				if got := v.List(index.Query{Filter: index.Filter{Search: "heron lee"}, Most: 9}).Total; got != want {
					t.Errorf("a search at node %d finds %d", m.addr, got)
				}
			})
		}

		// With nothing new, nobody sends a key again.
		keys := func() (n int) {
			for _, e := range must(p.desk.Node.History(floodlight.Start, floodlight.MaxPage)).Entries {
				n += bytes.Count(e.Body, []byte(`"does":"key"`))
			}
			return n
		}
		before := keys()
		p.desk.restart(func() error { return nil })
		boat.restart(func() error { return nil })
		if time.Sleep(2 * time.Minute); keys() != before {
			t.Errorf("%d words of keys have become %d", before, keys())
		}
	})
}

func TestAVolunteerReadsOnlyItsJobsAndWithinARation(t *testing.T) {
	inSealingParish(t, func(p *parish) {
		caller, volunteer, neighbour := p.add(), p.desk.enrol(p.add(), act.Enrolment{Name: "Joe", Role: call.RoleVolunteer}), p.add()
		given, duplicate := caller.calls("given", private, ""), caller.calls("duplicate", private, "")
		joe, sam := map[string]*member{"the volunteer": volunteer}, map[string]*member{"the neighbour": neighbour}
		p.wantReaders("before it is anyone's job", given, nil, joe)
		p.desk.say("", given, call.Intent{Act: call.Assign, Crew: neighbour.signOn("", "Sam")})
		p.wantReaders("once it is the neighbour's", given, sam, joe)
		p.desk.say("", duplicate, call.Intent{Act: call.Join, Into: given.String()})
		if c := neighbour.row(given); !strings.Contains(c.Duplicates[0].Text, marker) {
			t.Errorf("of a call that is joined to his job he reads %q", c.Duplicates[0].Text)
		}
		read := 0
		for i := range 8 {
			id := caller.calls(fmt.Sprint(i), private, "")
			if volunteer.say("", id, going); volunteer.reads(id) {
				read++
			}
			volunteer.say("", id, call.Intent{Act: call.Withdraw})
		}
		if over := p.spare.screen("").OverRation; read != 6 || len(over) != 1 || over[0].Keyed != 6 {
			t.Errorf("by taking and leaving calls it has read %d, and the alarm is for %+v", read, over)
		}
		p.desk.say("", given, call.Intent{Act: call.Assign, Crew: volunteer.signOn("", "Joe")})
		p.wantReaders("an assignment past the ration", given, joe, nil)
	})
}

func TestARetryIsOneCallWhateverTheNodeHasLearntSince(t *testing.T) {
	inSealingParish(t, func(p *parish) {
		caller := p.add()
		caller.reach(false)
		early := must(caller.Writer.Call(p.t.Context(), speaker(""), private, "early"))
		caller.reach(true)
		p.settle()
		late := caller.calls("", private, "late")
		update := call.Intent{Act: call.Update, Private: "insulin"}
		updated := must(caller.Writer.Act(p.t.Context(), late, speaker(""), update, "news"))
		own := func() (n int) {
			for _, e := range must(caller.Node.History(floodlight.Start, floodlight.MaxPage)).Entries {
				if e.Origin.Equal(caller.Node.Status().Identity) {
					n++
				}
			}
			return n
		}
		before := own()
		caller.restart(func() error { return nil })
		if early.Sealed || caller.calls("", private, "early") != early.Call || caller.calls("", private, "late") != late ||
			must(caller.Writer.Act(p.t.Context(), late, speaker(""), update, "news")) != updated || own() != before {
			t.Errorf("%d messages have become %d", before, own())
		}
		other := private
		if other.Private = "another"; caller.calls("", other, "late") == late {
			t.Error("other details under the same key are the same call")
		}
		if _, err := p.desk.Writer.Act(p.t.Context(), late, speaker(""), call.Intent{Act: call.Note, Private: "hush"}, ""); !errors.Is(err, call.ErrMalformed) {
			t.Errorf("a helper's private words give %v", err)
		}
	})
}

func TestACallThatContinuesAnotherKeepsItsDetailsSealed(t *testing.T) {
	for _, key := range []string{"", "again"} {
		t.Run(key, func(t *testing.T) {
			inSealingParish(t, func(p *parish) {
				caller, stranger := p.add(), p.stranger()
				p.settle()
				hidden := private
				hidden.HidePlace = new(true)
				old := caller.calls("~ann", hidden, "")
				caller.say("~ann", old, call.Intent{Act: call.Cancel})
				in := call.Intent{Text: "The boat has sunk", Danger: call.Life, Earlier: "What her page remembers"}
				saved := must(caller.Writer.CallAgain(p.t.Context(), old, speaker("~ann"), in, key))
				if key != "" && must(caller.Writer.CallAgain(p.t.Context(), old, speaker("~ann"), in, key)).Call != saved.Call {
					t.Error("a retry is another call")
				}
				p.settle()
				c := p.desk.row(saved.Call)
				if !strings.HasSuffix(c.Text, "In the attic\nThe key is "+marker+"\nThe boat has sunk") || c.Name != "Ann Lee" || *c.At != *private.At || c.Sealed != call.SealRead {
					t.Errorf("with the key %q the desk sees %+v at %v", key, c.Call, c.At)
				}
				for _, secret := range []string{marker, "attic", "Ann Lee", "38.314", "remembers"} {
					if stranger.hasOnDisk(secret) || !stranger.hasOnDisk("has sunk") {
						t.Errorf("with the key %q a stranger has %q, or lacks her plea", key, secret)
					}
				}
			})
		})
	}
}

func TestASpareThatNeverMetTheDeskTakesOver(t *testing.T) {
	inParish(t, func(p *parish) {
		caller := p.add()
		p.spare.reach(false)
		lost := p.desk.enrol(p.add(), act.Enrolment{Name: "Boat 8"})
		p.desk.revoke(lost, false) // so its key outranks any first one
		before := caller.calls("before", private, "")
		p.desk.reach(false)
		for _, m := range []*member{caller, lost} {
			p.air.SetRange(p.spare.addr, m.addr, true)
		}
		time.Sleep(time.Minute)
		spare := map[string]*member{"the spare": p.spare}
		after := caller.calls("after", private, "")
		p.wantReaders("while the desk is away", after, spare, map[string]*member{"the revoked crew": lost})
		p.desk.reach(true)
		p.settle()
		p.wantReaders("once they have met", before, spare, nil)
		p.wantReaders("once they have met", after, map[string]*member{"the desk": p.desk}, nil)
	})
}

func TestADeskThatIsTakenOffTheListReadsNoLaterCall(t *testing.T) {
	inSealingParish(t, func(p *parish) {
		caller := p.add()
		p.settle()
		before := caller.calls("before", private, "")
		for _, m := range []*member{caller, p.desk} {
			p.check(m.EditTrust(func(keys call.Trust) { delete(keys, [32]byte(p.spare.Node.Status().Identity)) }))
		}
		time.Sleep(2 * time.Minute)
		desk := map[string]*member{"the desk": p.desk}
		p.wantReaders("from before", before, desk, nil)
		p.wantReaders("from after", caller.calls("after", private, ""), desk, map[string]*member{"the stolen spare": p.spare})
	})
}

func TestANewDeskReadsEarlierCallsWithinSeconds(t *testing.T) {
	inSealingParish(t, func(p *parish) {
		caller, third := p.add(), p.add()
		p.check(third.Herald.Set(p.t.Context(), roll.Setting{Name: "Fire house", Kind: roll.Desk}))
		p.settle()
		id := caller.calls("", private, "")
		for _, m := range []*member{third, p.desk} {
			p.check(m.EditTrust(func(keys call.Trust) { keys[[32]byte(third.Node.Status().Identity)] = "County" }))
			time.Sleep(5 * time.Second)
		}
		p.wantReaders("5 s after the first desk lists it", id, map[string]*member{"the new desk": third}, nil)
	})
}

// slowHistory takes longer over a page than anyone waits for the county's key.
type slowHistory struct{ *floodlight.Node }

func (n slowHistory) History(after floodlight.Cursor, most int) (floodlight.Page, error) {
	time.Sleep(time.Second)
	return n.Node.History(after, most)
}

func TestACrewWithASlowDiskAsksForTheKeyWithinSeconds(t *testing.T) {
	inSealingParish(t, func(p *parish) {
		boat := p.desk.enrol(p.stranger(), act.Enrolment{Name: "Boat 7"}) // it trusts nobody, so its own station keeps no keys
		slow := index.New(slowHistory{boat.Node}, index.Options{Trust: p.desk.Trusted.Keys()})
		defer slow.Close()
		go act.NewWriter(boat.Node, slow).KeepKeys(p.t.Context(), func() bool { return false })
		p.settle()
		p.desk.read(func(v *index.View) {
			if _, told := v.Recipient(boat.code()); !told {
				p.t.Error("the desk does not know what to seal the key to")
			}
		})
	})
}

func TestACallIsSealedAsHerFormSaidAtANodeThatHasLostTheKey(t *testing.T) {
	inSealingParish(t, func(p *parish) {
		in := private
		in.SealTo, in.HidePlace = p.desk.Index.County().SealTo(), new(true)
		for _, wiped := range []*member{p.add(), p.stranger()} { // the second has no list of keys either
			wiped.reach(false)
			id := wiped.calls("~ann", in, "key")
			wiped.say("~ann", id, call.Intent{Act: call.Update, Private: "insulin", SealTo: in.SealTo})
			wiped.reach(true)
			p.settle()
			if wiped.calls("~ann", in, "key") != id {
				t.Error("a retry is another call")
			}
			p.wantReaders("later", id, map[string]*member{"she": wiped, "the desk": p.desk}, nil)
		}
		p.wantHidden("38.31", marker, "Ann Lee", "attic", "38.314", "insulin")
		in.SealTo = "none"
		if _, err := p.desk.Writer.Call(p.t.Context(), speaker(""), in, ""); !errors.Is(err, call.ErrMalformed) {
			t.Errorf("a key that is none gives %v", err)
		}
	})
}
