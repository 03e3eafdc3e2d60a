package floodlight

import (
	"bytes"
	"cmp"
	"crypto/ed25519"
	"crypto/sha256"
	"encoding/binary"
	"path/filepath"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/node"
	"floodlight.example/floodlight/internal/mesh/wire"
	"floodlight.example/floodlight/internal/store"
	"floodlight.example/floodlight/internal/store/identity"
	"floodlight.example/floodlight/internal/store/whereabouts"
)

// copyClockSlack is how far ahead of this node's clock a copy's may be.
const copyClockSlack = 10 * time.Minute

// copyWatch notices that a copy of the data folder is running elsewhere with the same key.
//
// A copy cannot be told from a folder that was moved to another disk or restored there, which must keep its key,
// until the other one is heard. Then a folder that has left the key's home takes a new key. Signing makes a place
// the key's home. journal/design/copied-folders.md has the options.
type copyWatch struct {
	place  whereabouts.Place
	atHome bool
	home   home
	shared bool // a copy has been heard, and this node keeps the key
	// A restored or damaged folder gets back messages that it signed and has lost. None is dated after lostUntil.
	lostUntil, signedUntil int64     // in Unix seconds
	damaged                int       // the store's count, as of lostUntil
	started                time.Time // by which a clock that has been set since dates the start anew
}

func (n *Node) watchForCopies(dir string) {
	w := &n.copies
	w.place, w.lostUntil, w.damaged = whereabouts.Of(dir), n.clock().Unix(), n.store.Stats().Damaged
	w.started = time.Now()
	if last, _ := n.store.HistoryBefore(End, 1); len(last) > 0 { // the clock may have been set back since
		w.lostUntil = max(w.lostUntil, last[0].Arrived.Unix())
	}
	var err error
	w.home, err = homeOf(n.store)
	w.atHome = w.home.Place == w.place
	if life := whereabouts.Life(filepath.Join(dir, identity.Name)); life != w.home.Restore.Life {
		w.home.Restore, w.atHome = lastRestore{life, w.lostUntil}, false
	}
	same := err != nil || w.home.Place.Same(w.place)
	if digest := n.store.Home(sha256.Size); digest != nil { // as earlier releases noted it
		same = bytes.Equal(digest, whereabouts.Digest(dir))
	}
	if w.home.Elsewhere = w.home.Elsewhere || !same; same {
		n.makeHome()
	}
}

// home is what the folder notes of where its key last signed.
type home struct {
	Place     whereabouts.Place
	Elsewhere bool // the key has been in use at another place too, where it may still be
	Restore   lastRestore
}

func homeOf(s *store.Store) (h home, _ error) {
	noted, size := s.Home(binary.Size(h)), binary.Size(h.Restore)
	if short := s.Home(binary.Size(h) - size); short != nil { // as earlier releases noted it
		noted = slices.Concat(short, make([]byte, size))
	}
	_, err := binary.Decode(noted, binary.LittleEndian, &h)
	return h, err
}

// keepsKey takes a missing key for lost at a desk whose key has only ever been here, and so has no copy to part from.
func (n *Node) keepsKey(dir string) func(*store.Store, ed25519.PublicKey) bool {
	return func(s *store.Store, key ed25519.PublicKey) bool {
		h, err := homeOf(s)
		return err == nil && !h.Elsewhere && h.Place.Same(whereabouts.Of(dir)) && n.trusts(key)
	}
}

// lastRestore is the latest start that found the key's file new. A call that the folder never saved is its own only if it is older.
type lastRestore struct {
	Life        [8]byte // of that file
	UnixSeconds int64
}

func (n *Node) makeHome() {
	if w := &n.copies; !w.atHome {
		w.atHome, w.home.Place = true, w.place
		n.noteHome()
	}
}

// noteHome goes on if the disk fails, since that must not stop an SOS.
func (n *Node) noteHome() {
	noted, _ := binary.Append(nil, binary.LittleEndian, n.copies.home) // its size is fixed
	if err := n.store.SetHome(noted); err != nil {
		n.logger.Warn("cannot note where the data folder is", "cause", err)
	}
}

// signerFor returns the key for a send. A folder that was taken for a copy may be the original on another disk,
// so it can still retry and amend what it sent under a key that it gave up. All else under that key is the other's.
// It fails only if the key depends on an earlier message that cannot be read.
func (n *Node) signerFor(request node.SendRequest, word Word) (signer ed25519.PrivateKey, err error) {
	n.copies.signedUntil = max(n.copies.signedUntil, request.UnixSeconds)
	if !word.Routine {
		n.makeHome()
	}
	err = n.store.Try(func() { signer = n.chooseSigner(request, word) })
	if len(n.store.FormerIdentities()) == 0 && !n.copies.home.Elsewhere {
		return signer, nil
	}
	return signer, err
}

func (n *Node) chooseSigner(request node.SendRequest, word Word) ed25519.PrivateKey {
	for _, former := range n.store.FormerIdentities() {
		if _, sentHere := n.findRetried(former, request); sentHere || n.amends(former, request.Body, word) {
			return former
		}
	}
	if n.speaksAsHelper(request) {
		return n.store.HelperIdentity()
	}
	return n.store.Identity()
}

// findRetried looks for the message that a request would repeat under a key.
func (n *Node) findRetried(signer ed25519.PrivateKey, request node.SendRequest) (held, sentHere bool) {
	if request.IdempotencyKey == "" {
		return false, false
	}
	draft := message.Draft{Kind: request.Kind, Body: request.Body, Keyed: true, Nonce: message.KeyedNonce(signer, request.IdempotencyKey)}
	m, err := message.Sign(signer, draft)
	if err == nil {
		m, sentHere = n.store.FindSent(m.ID)
	}
	return m != nil, sentHere
}

func (n *Node) amends(signer ed25519.PrivateKey, body []byte, word Word) bool {
	first, sentHere := n.store.FindSent(cmp.Or(word.After, n.meanings.About(body)))
	return first != nil && first.Origin().Equal(signer.Public()) && n.meanings.Amends(body, first.Body(), sentHere)
}

// speaksAsHelper reports whether a send answers a message that is under the node's key, and may be another folder's.
// A copy that was off while that was sent has not noticed the other, and must not end its call.
func (n *Node) speaksAsHelper(request node.SendRequest) bool {
	about := n.meanings.About(request.Body)
	if about == (ID{}) {
		return false
	}
	first, sentHere := n.store.FindSent(about)
	if first == nil || sentHere || !first.Origin().Equal(n.identity) || n.official() || !n.meanings.Answers(request.Body, first.Body()) {
		return false
	}
	asHelper, _ := n.findRetried(n.store.HelperIdentity(), request)
	_, asItself := n.findRetried(n.store.Identity(), request)
	return asHelper || !asItself && (n.copies.home.Elsewhere || n.madeWhileOff(first))
}

// madeWhileOff reports whether nothing shows how the folder could have lost a message from before this start.
// A disk that was rolled back whole shows nothing either. Its word is then only a claim, which hides no plea.
func (n *Node) madeWhileOff(m *message.Message) bool {
	restore, sent := n.copies.home.Restore, int64(m.Key.UnixSeconds())
	return restore.Life != [8]byte{} && restore.UnixSeconds < sent && sent <= n.copies.lostUntil && n.store.Stats().Damaged == 0
}

func (n *Node) official() bool { return n.trusts(n.identity) }

func (n *Node) trusts(key ed25519.PublicKey) bool {
	return n.meanings.Trusted()[[ed25519.PublicKeySize]byte(key)] != ""
}

// noteHeard sees each sound message from a link that the node lacks.
func (n *Node) noteHeard(m *message.Message, age time.Duration) {
	if !n.copies.shared && bytes.Equal(m.Origin(), n.identity) && n.fromCopy(m, age) {
		n.partFromCopy()
	}
}

// fromCopy reports whether this folder cannot have signed a message that is under its key. Both its date and its age
// must say so, since the clock of a folder that was restored on another machine may be slow.
func (n *Node) fromCopy(m *message.Message, age time.Duration) bool {
	w, sent, slack := &n.copies, int64(m.Key.UnixSeconds()), copyClockSlack
	signed := min(sent-int64(n.wordOf(m.Body()).lead().Seconds()), n.clock().Add(-age).Unix()) // at the earliest
	if age >= wire.MaxAge {
		slack = 0 // its age is not known
	}
	// A message that the disk could not give may come back for a neighbour.
	if n.store.Holds(m.Key) || signed <= max(w.lostUntil, n.clock().Add(-time.Since(w.started)).Unix()) || sent > n.clock().Add(slack).Unix() {
		return false
	}
	if damaged := n.store.Stats().Damaged; damaged != w.damaged {
		w.damaged, w.lostUntil = damaged, max(w.lostUntil, w.signedUntil)
	}
	return signed > w.lostUntil
}

// partFromCopy leaves sends to the old key until the new one is on the disk. They can still be retried and amended.
func (n *Node) partFromCopy() {
	if n.copies.atHome || n.official() {
		n.shareKey()
		return
	}
	n.store.NewIdentity(func(err error) {
		if err != nil {
			n.shareKey()
			return
		}
		n.identity = publicKey(n.store.Identity())
		n.copies.shared, n.copies.atHome, n.copies.home.Elsewhere = false, false, false
		n.makeHome()
		n.logger.Warn("this data folder is a copy of one that is still in use, so the node has taken a new identity", "fingerprint", Fingerprint(n.identity))
	})
}

func (n *Node) shareKey() {
	if n.copies.shared = true; !n.copies.home.Elsewhere {
		n.copies.home.Elsewhere = true
		n.noteHome()
	}
	n.logger.Warn("a copy of this data folder is sending with the same key, so others take the two nodes for one; " +
		"stop the copy, and remove the file named identity from its folder")
}

func publicKey(private ed25519.PrivateKey) ed25519.PublicKey {
	return bytes.Clone(private[ed25519.SeedSize:])
}
