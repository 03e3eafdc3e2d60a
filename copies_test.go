package floodlight_test

import (
	"bytes"
	"crypto/ed25519"
	"errors"
	"log/slog"
	"os"
	"path/filepath"
	"slices"
	"strings"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight"
	"floodlight.example/floodlight/internal/dispatch/call"
	"floodlight.example/floodlight/internal/dispatch/meanings"
	"floodlight.example/floodlight/internal/store"
	"floodlight.example/floodlight/internal/store/whereabouts"
	"floodlight.example/floodlight/meshtest"
)

// copyFolder starts a node named original, stops it, and copies its folder to the other names.
func copyFolder(t *testing.T, mesh *meshtest.Mesh, names ...string) (before floodlight.Status) {
	before = must(mesh.Add("original")).Status()
	wantError(t, mesh.Stop("original"), nil)
	for _, name := range names {
		replaceDir(t, mesh.Dir(name), mesh.Dir("original"))
	}
	return before
}

func reaches(t *testing.T, from *floodlight.Node, to ...*floodlight.Node) {
	t.Helper()
	time.Sleep(2 * time.Second)
	id := send(t, from, "help", 1)[0]
	for _, node := range to {
		eventually(t, "the SOS", func() bool { return slices.Contains(history(node), id) })
	}
	synctest.Wait() // a new key is written in the background
}

func TestCopiesLinkAndTakeKeysOfTheirOwn(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		before := copyFolder(t, mesh, "near", "far")
		original, near, far := must(mesh.Restart("original")), must(mesh.Add("near")), must(mesh.Add("far"))
		must(mesh.Add("relay"))
		mesh.Connect("original", "near", "relay", "far")
		reaches(t, original, near, far)
		reaches(t, far, original, near)
		a, b, c := original.Status(), near.Status(), far.Status()
		if !a.Identity.Equal(before.Identity) || a.SharedKey || b.Identity.Equal(a.Identity) || c.Identity.Equal(a.Identity) || b.Identity.Equal(c.Identity) {
			t.Fatalf("%s became %s, with the copies %s and %s", before.Fingerprint, a.Fingerprint, b.Fingerprint, c.Fingerprint)
		}
		last := must(original.Newest(floodlight.End, 1)).Entries[0]
		if after := must(mesh.Restart("far")).Status(); !last.Origin.Equal(c.Identity) || !after.Identity.Equal(c.Identity) {
			t.Errorf("the copy %s signed as %s, and restarted as %s", c.Fingerprint, floodlight.Fingerprint(last.Origin), after.Fingerprint)
		}
	})
}

func TestFoldersThatHaveSignedKeepTheKeyAndWarn(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		before := copyFolder(t, mesh, "copy")
		var log bytes.Buffer
		send(t, must(mesh.Add("copy", func(cfg *floodlight.Config) { cfg.Logger = slog.New(slog.NewTextHandler(&log, nil)) })), "mine", 1)
		original, copied := must(mesh.Restart("original")), must(mesh.Restart("copy"))
		mesh.Connect("original", "copy")
		reaches(t, original, copied)
		reaches(t, copied, original)
		for _, s := range []floodlight.Status{original.Status(), copied.Status()} {
			if !s.SharedKey || !s.Identity.Equal(before.Identity) {
				t.Errorf("%s became %s, with SharedKey %v", before.Fingerprint, s.Fingerprint, s.SharedKey)
			}
		}
		if strings.Count(log.String(), "same key") != 1 {
			t.Errorf("the log is %q", &log)
		}
	})
}

func TestBackupRestoredElsewhereKeepsItsKey(t *testing.T) {
	for name, clockError := range map[string]time.Duration{"right clock": 0, "clock years behind": -20_000 * time.Hour} {
		t.Run(name, func(t *testing.T) {
			inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
				before := copyFolder(t, mesh, "new phone")
				original, other := must(mesh.Restart("original")), must(mesh.Add("other"))
				mesh.Connect("original", "other", "new phone")
				reaches(t, original, other)
				wantError(t, mesh.Stop("original"), nil)
				wantError(t, os.RemoveAll(mesh.Dir("original")), nil)

				restored := must(mesh.Add("new phone", func(cfg *floodlight.Config) {
					cfg.Clock = func() time.Time { return time.Now().Add(clockError) }
				}))
				eventually(t, "its forgotten SOS", func() bool { return len(history(restored)) == 1 })
				if s := restored.Status(); s.SharedKey || !s.Identity.Equal(before.Identity) {
					t.Errorf("%s became %s, with SharedKey %v", before.Fingerprint, s.Fingerprint, s.SharedKey)
				}
			})
		})
	}
}

func withCalls(trust call.Trust) meshtest.Option {
	return func(cfg *floodlight.Config) { cfg.Meanings = meanings.Calls(func() call.Trust { return trust }) }
}

// The original has called for help and is moved, and then a spare from its backup sends.
func TestMovedFolderCanStillEndItsCall(t *testing.T) {
	t.Parallel()
	toAnotherDisk := func(from, to string) error { return errors.Join(os.CopyFS(to, os.DirFS(from)), os.RemoveAll(from)) }
	for name, c := range map[string]struct {
		move           func(from, to string) error
		official, kept bool
	}{
		"on its disk": {os.Rename, false, true}, "to another disk": {toAnotherDisk, false, false}, "a desk to another disk": {toAnotherDisk, true, true},
	} {
		t.Run(name, func(t *testing.T) {
			inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
				before, trust := copyFolder(t, mesh, "spare"), call.Trust{}
				if c.official {
					trust[[32]byte(before.Identity)] = "County"
				}
				help := send(t, must(mesh.Restart("original")), "Two on the roof", 1)[0]
				wantError(t, errors.Join(mesh.Stop("original"), c.move(mesh.Dir("original"), mesh.Dir("moved"))), nil)
				moved, spare := must(mesh.Add("moved", withCalls(trust))), must(mesh.Add("spare"))
				mesh.Connect("moved", "spare")
				reaches(t, spare, moved)
				if s := moved.Status(); s.Identity.Equal(before.Identity) != c.kept || s.SharedKey != c.kept || slices.EqualFunc(s.Former, []ed25519.PublicKey{before.Identity}, slices.Equal) == c.kept {
					t.Errorf("%s became %s, with SharedKey %v", before.Fingerprint, s.Fingerprint, s.SharedKey)
				}
				time.Sleep(10 * time.Second)
				for _, e := range must(moved.Newest(floodlight.End, 100)).Entries {
					if !moved.Passed(e.Message) {
						t.Errorf("%q is under its old key and at its neighbour, and is not passed", e.Body)
					}
				}
				moved = must(mesh.Restart("moved"))
				must(moved.Send(t.Context(), floodlight.KindSOS, call.Body{Act: call.Cancel, Call: help}.Encode(), ""))
				send(t, moved, "another call", 1)
				if last := must(moved.Newest(floodlight.End, 2)).Entries; !last[1].Origin.Equal(before.Identity) || !last[0].Origin.Equal(moved.Status().Identity) {
					t.Errorf("it cancelled as %s, and called as %s", floodlight.Fingerprint(last[1].Origin), floodlight.Fingerprint(last[0].Origin))
				}
			})
		})
	}
}

func TestFormerKeyTellsWhatWasSignedHereFromWhatTheCopySent(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		mine := send(t, must(mesh.Add("original")), "before they parted", 1)[0]
		wantError(t, mesh.Stop("original"), nil)
		replaceDir(t, mesh.Dir("copy"), mesh.Dir("original"))
		original, copied := must(mesh.Restart("original")), must(mesh.Add("copy", withCalls(nil)))
		mesh.Connect("original", "copy")
		reaches(t, original, copied)
		reaches(t, original, copied)
		theirs := must(copied.Newest(floodlight.End, 1)).Entries[0]
		if !theirs.Origin.Equal(copied.Status().Former[0]) || !theirs.Late || !copied.Passed(theirs.Message) {
			t.Fatalf("a call from the folder that kept the key passes for one that was sent here: %+v", theirs)
		}
		wantError(t, mesh.Stop("original"), nil)
		must(copied.Send(t.Context(), floodlight.KindSOS, call.Body{Act: call.Cancel, Call: mine}.Encode(), ""))
		copied = must(mesh.Restart("copy"))
		cancel := must(copied.Newest(floodlight.End, 1)).Entries[0]
		if !cancel.Origin.Equal(theirs.Origin) || cancel.Late || copied.Passed(cancel.Message) || !copied.Passed(theirs.Message) {
			t.Fatalf("a cancel that has not left the phone passes for one that came to it: %+v", cancel)
		}
		must(mesh.Restart("original"))
		eventually(t, "the cancel to be passed", func() bool { return copied.Passed(cancel.Message) })
	})
}

func TestFormerKeySignsOnlyForWhoeverSentUnderItHere(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		say := func(node *floodlight.Node, body call.Body, key string) floodlight.ID {
			return must(node.Send(t.Context(), floodlight.KindSOS, body.Encode(), key))
		}
		script, phone := call.Body{Text: "Two on the roof"}, call.Body{Text: "In the attic", Device: "hers"}
		original := must(mesh.Add("original"))
		former, scriptHere, phoneHere := original.Status().Identity, say(original, script, "before"), say(original, phone, "")
		wantError(t, mesh.Stop("original"), nil)
		replaceDir(t, mesh.Dir("copy"), mesh.Dir("original"))
		original, copied := must(mesh.Restart("original")), must(mesh.Add("copy", withCalls(nil)))
		mesh.Connect("original", "copy")
		reaches(t, original, copied)
		scriptThere, phoneThere := say(original, script, "after"), say(original, phone, "")
		eventually(t, "the other's calls", func() bool { return hasAll(copied, scriptThere, phoneThere) })

		if say(copied, script, "before") != scriptHere {
			t.Error("a retry is a second call")
		}
		if say(copied, script, "after") == scriptThere {
			t.Error("a call is taken for a retry of the other folder's")
		}
		for story, c := range map[string]struct {
			help     floodlight.ID
			act      call.Act
			device   string
			asCaller bool
		}{
			"a script resolves its call":            {scriptHere, call.Resolved, "", true},
			"a script cancels for its phone":        {phoneHere, call.Cancel, "", true},
			"she resolves her call":                 {phoneHere, call.Resolved, "hers", true},
			"she updates a call that has come back": {phoneThere, call.Update, "hers", true},
			"a script claims her call":              {phoneHere, call.Resolved, "", false},
			"a helper claims her call":              {phoneHere, call.Resolved, "crew", false},
			"a helper claims a script's call":       {scriptHere, call.Resolved, "crew", false},
			"a script claims the other's call":      {scriptThere, call.Resolved, "", false},
			"a script cancels the other's call":     {phoneThere, call.Cancel, "", false},
			"a helper claims the other's call":      {phoneThere, call.Resolved, "crew", false},
		} {
			say(copied, call.Body{Act: c.act, Call: c.help, Device: c.device}, "")
			if got := must(copied.Newest(floodlight.End, 1)).Entries[0].Origin.Equal(former); got != c.asCaller {
				t.Errorf("when %s, it is signed with the caller's key: %v", story, got)
			}
		}
	})
}

// noteHomeAsReleased has a folder say, as the last release would, that its key's home is at a path.
func noteHomeAsReleased(t *testing.T, dir, home string) {
	scratch := t.TempDir()
	s := must(store.Open(scratch, store.Options{}))
	wantError(t, errors.Join(s.SetHome(whereabouts.Digest(home)), s.Close(), os.Rename(filepath.Join(scratch, "home"), filepath.Join(dir, "home"))), nil)
}

func TestUpgradedCopyStillKnowsThatItIsOne(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		before := copyFolder(t, mesh, "copy")
		noteHomeAsReleased(t, mesh.Dir("original"), mesh.Dir("original"))
		noteHomeAsReleased(t, mesh.Dir("copy"), mesh.Dir("original"))
		original, copied := must(mesh.Restart("original")), must(mesh.Add("copy"))
		mesh.Connect("original", "copy")
		reaches(t, original, copied)
		if s := copied.Status(); s.SharedKey || s.Identity.Equal(before.Identity) {
			t.Errorf("%s became %s, with SharedKey %v", before.Fingerprint, s.Fingerprint, s.SharedKey)
		}
	})
}

// signerOf sends a body, and returns the key of the newest message.
func signerOf(t *testing.T, node *floodlight.Node, body call.Body, key string) ed25519.PublicKey {
	must(node.Send(t.Context(), floodlight.KindSOS, body.Encode(), key))
	return must(node.Newest(floodlight.End, 1)).Entries[0].Origin
}

func TestCopyThatWasOffAnswersAsAHelper(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		caller := copyFolder(t, mesh, "copy").Identity
		help := send(t, must(mesh.Restart("original")), "Two on the roof", 1)[0]
		time.Sleep(time.Minute)
		copied := must(mesh.Add("copy", withCalls(nil)))
		mesh.Connect("original", "copy")
		eventually(t, "her call", func() bool { return hasAll(copied, help) })
		wantError(t, mesh.Stop("original"), nil)
		helper := signerOf(t, copied, call.Body{Act: call.OnMyWay, Call: help}, "")
		copied = must(mesh.Restart("copy")) // it has signed, so this is its key's home now
		for _, act := range []call.Act{call.Resolved, call.Resolved, call.Withdraw} {
			if by := signerOf(t, copied, call.Body{Act: act, Call: help}, "once"); by.Equal(caller) || !by.Equal(helper) {
				t.Errorf("a script on the copy says %q as the caller, or as another helper", act)
			}
		}
		last := must(copied.Newest(floodlight.End, 1)).Entries[0]
		if held := copied.Status().Messages; held != 4 || copied.Passed(last.Message) {
			t.Errorf("it holds %d messages, or one that has not left is passed", held)
		}
		must(mesh.Restart("original"))
		eventually(t, "its word to be passed", func() bool { return copied.Passed(last.Message) })

		// It may be her own folder after a restore.
		own := send(t, copied, "Another call", 1)[0]
		for _, body := range []call.Body{{Act: call.Cancel, Call: help}, {Act: call.Resolved, Call: own}} {
			if !signerOf(t, copied, body, "").Equal(caller) {
				t.Errorf("she cannot say %q", body.Act)
			}
		}
	})
}

func TestOriginalRemembersThatItHasHeardItsCopy(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		caller := must(mesh.Add("original", withCalls(nil))).Status().Identity
		wantError(t, mesh.Stop("original"), nil)
		replaceDir(t, mesh.Dir("copy"), mesh.Dir("original"))
		original, copied := must(mesh.Restart("original")), must(mesh.Add("copy"))
		mesh.Connect("original", "copy")
		reaches(t, copied, original)
		help := history(original)[0]
		helper := signerOf(t, original, call.Body{Act: call.OnMyWay, Call: help}, "")
		original = must(mesh.Restart("original"))
		if by := signerOf(t, original, call.Body{Act: call.Resolved, Call: help}, ""); by.Equal(caller) || !by.Equal(helper) {
			t.Error("after a restart a script speaks as the caller, or as another helper")
		}
	})
}

// A folder that is restored in its place, and an original that was off while its copy called, hold and hear the same messages.
func resolvesAsTheCaller(t *testing.T, mesh *meshtest.Mesh, restored bool, whileOff ...func(dir string)) bool {
	caller := must(mesh.Add("original", withCalls(nil))).Status().Identity
	wantError(t, mesh.Stop("original"), nil)
	replaceDir(t, mesh.Dir("copy"), mesh.Dir("original"))
	town, from := must(mesh.Add("town")), "copy"
	start := func(name string) (*floodlight.Node, error) { return mesh.Add(name) }
	if restored {
		from, start = "original", mesh.Restart
	}
	time.Sleep(time.Second)
	help := send(t, must(start(from)), "Two on the roof", 1)[0]
	mesh.Connect("original", "town", "copy")
	eventually(t, "her call in town", func() bool { return hasAll(town, help) })
	if wantError(t, mesh.Stop(from), nil); restored {
		replaceDir(t, mesh.Dir("original"), mesh.Dir("copy"))
	}
	for _, do := range whileOff {
		do(mesh.Dir("original"))
	}
	time.Sleep(time.Minute)
	node := must(mesh.Restart("original"))
	eventually(t, "her call", func() bool { return hasAll(node, help) })
	return signerOf(t, node, call.Body{Act: call.Resolved, Call: help}, "").Equal(caller)
}

func TestFolderThatIsRestoredInItsPlaceResolvesItsLostCall(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		if !resolvesAsTheCaller(t, mesh, true) {
			t.Error("her word is only a claim")
		}
	})
}

func TestOriginalThatWasOffAnswersItsCopyAsAHelper(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		if resolvesAsTheCaller(t, mesh, false) {
			t.Error("a script on the original ends the copy's call, where it should only claim that")
		}
	})
}

func TestSnapshotOfHardLinksPassesForNoRestore(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		if resolvesAsTheCaller(t, mesh, false, func(dir string) {
			wantError(t, os.Link(filepath.Join(dir, "identity"), filepath.Join(t.TempDir(), "identity")), nil)
		}) {
			t.Error("a script on the original ends the copy's call, where it should only claim that")
		}
	})
}

func TestCallOutlivesSeveralChangesOfKey(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		node, at := must(mesh.Add("first disk")), "first disk"
		caller, help := node.Status().Identity, send(t, node, "Two on the roof", 1)[0]
		for _, next := range []string{"second disk", "third disk", "fourth disk"} {
			wantError(t, mesh.Stop(at), nil)
			replaceDir(t, mesh.Dir(next), mesh.Dir(at))
			node = must(mesh.Add(next, withCalls(nil)))
			mesh.Connect(at, next)
			reaches(t, must(mesh.Restart(at)), node)
			at = next
		}
		for _, act := range []call.Act{call.Update, call.Cancel} {
			if !signerOf(t, node, call.Body{Act: act, Call: help}, "").Equal(caller) || len(node.Status().Former) != 3 {
				t.Errorf("she cannot %s the call that she sent under her first key", act)
			}
			node = must(mesh.Restart(at))
		}
	})
}

func TestCopiesThatNeverStopSendingAreNoticed(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		copyFolder(t, mesh, "copy")
		both := []*floodlight.Node{must(mesh.Restart("original")), must(mesh.Add("copy"))}
		mesh.Connect("original", "copy")
		for range 50 {
			send(t, both[0], "one", 1)
			send(t, both[1], "other", 1)
			time.Sleep(200 * time.Millisecond)
		}
		if !both[0].Status().SharedKey || !both[1].Status().SharedKey {
			t.Error("one of them does not say that its key is shared")
		}
	})
}

// A script's words on one call are dated a second apart, and so ahead of the clock.
func TestRestoredFolderTakesItsOwnQuickWordsForNoCopy(t *testing.T) {
	inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
		copyFolder(t, mesh, "backup")
		node, town := must(mesh.Restart("original")), must(mesh.Add("town"))
		mesh.Connect("original", "town")
		said := send(t, node, "Two on the roof", 1)
		for people := range 60 {
			body := call.Body{Act: call.Update, Call: said[0], People: 1 + people}
			said = append(said, must(node.Send(t.Context(), floodlight.KindSOS, body.Encode(), "")))
		}
		eventually(t, "the town to have them", func() bool { return hasAll(town, said...) })
		wantError(t, errors.Join(mesh.Stop("original"), os.RemoveAll(mesh.Dir("original")), os.Rename(mesh.Dir("backup"), mesh.Dir("original"))), nil)
		restored := must(mesh.Restart("original"))
		before := restored.Status().Identity
		eventually(t, "them to come back", func() bool { return hasAll(restored, said...) })
		if s := restored.Status(); s.SharedKey || !s.Identity.Equal(before) {
			t.Errorf("the status is %+v", s)
		}
	})
}

func TestOwnMessageThatIsFetchedAgainIsNoCopy(t *testing.T) {
	t.Parallel()
	for name, restart := range map[string]bool{"while it runs": false, "with its clock set back": true} {
		t.Run(name, func(t *testing.T) {
			inMesh(t, func(t *testing.T, mesh *meshtest.Mesh) {
				var behind atomic.Int64
				node, other := must(mesh.Add("node", func(cfg *floodlight.Config) {
					cfg.Clock = func() time.Time { return time.Now().Add(-time.Duration(behind.Load())) }
				})), must(mesh.Add("other"))
				mesh.Connect("node", "other")
				time.Sleep(5 * time.Second)
				own := send(t, node, "NEEDLE", 1)
				burst(t, other, floodlight.KindSOS, 500, 2000) // so that the record leaves memory
				if corrupt(t, mesh.Dir("node"), "NEEDLE"); restart {
					behind.Store(int64(5 * time.Minute))
					node = must(mesh.Restart("node"))
				}
				eventually(t, "the message to come back", func() bool { return hasAll(node, own...) && node.Status().Damaged > 0 })
				if node.Status().SharedKey {
					t.Error("it says that its key is shared")
				}
			})
		})
	}
}
