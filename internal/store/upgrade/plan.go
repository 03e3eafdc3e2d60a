package upgrade

import (
	"bytes"
	"cmp"
	"compress/flate"
	"encoding/gob"
	"errors"
	"io"
	"maps"
	"slices"
	"time"

	"floodlight.example/floodlight/internal/mesh/inbox"
	"floodlight.example/floodlight/internal/mesh/message"
	"floodlight.example/floodlight/internal/mesh/retention"
	"floodlight.example/floodlight/internal/store/format"
	"floodlight.example/floodlight/internal/store/identity"
	"floodlight.example/floodlight/internal/store/released"
	"floodlight.example/floodlight/internal/store/vfs"
)

const planMagic = "floodlight plan\n"

// first is the number of the first message.
const first = 1

// plan says what the old files become. It is all that is needed to convert any one of them, and
// always gives the same bytes.
//
// Each job makes segments of its own: first the memories, then one for the lists, then the parts.
type plan struct {
	Start uint64
	// Head is nil if the folder has a history in this format already. The store then finds the new
	// files foreign, and takes in their messages.
	Head    *format.Head
	Notes   format.Notes
	Senders format.Senders

	Memories []released.Memory
	FileKeys int // in one file of a memory
	Parts    []released.Part
	Spares   bool
	Orders   []uint64 // the numbers of those that stand, ascending

	ListedTags, ListedNumbers []uint64
	Damaged                   int

	Old, Unexplained []string // the files to remove, and to set aside
}

func (p *plan) save(folder vfs.Folder) error {
	var value bytes.Buffer
	packer, _ := flate.NewWriter(&value, flate.BestSpeed) // the level is valid
	if err := errors.Join(gob.NewEncoder(packer).Encode(p), packer.Close()); err != nil {
		return err
	}
	return format.WriteSmall(folder, PlanName, planMagic, value.Bytes())
}

func loadPlan(folder vfs.Folder) (p *plan, err error) {
	b, err := readFile(folder, PlanName)
	if err == nil {
		b, _, err = format.ParseSmall(b, planMagic)
	}
	if err == nil {
		err = gob.NewDecoder(flate.NewReader(bytes.NewReader(b))).Decode(&p)
	}
	return p, err
}

func readFile(folder vfs.Folder, name string) ([]byte, error) {
	f, err := folder.Read(name)
	if err != nil {
		return nil, err
	}
	defer f.Close()
	size, err := f.Size()
	b := make([]byte, size)
	if err == nil {
		_, err = io.ReadFull(io.NewSectionReader(f, 0, size), b)
	}
	return b, err
}

// planner is a plan that is being made.
type planner struct {
	plan
	Options
	old  *released.Folder
	keys *identity.Keys // nil if they are lost

	partBytes, partFrom int64
	bytes, ownBytes     int64
	orders              []retention.HeldOrder
	listedIsHeld        []bool
	twins               []uint64 // their cursors
}

// makePlan reads all of an old folder, and changes nothing. It returns nil if that is not one.
func makePlan(folder vfs.Folder, sizes map[string]int64, hasHead bool, o Options) (_ *plan, err error) {
	p := &planner{Options: o}
	var own released.Keys
	if keys, _, err := identity.Load(vfs.Unchanging{Folder: folder}, discard); err == nil {
		p.keys, own = keys, released.Keys{Now: keys.Identity()[32:], First: keys.FirstIdentity()}
	}
	if p.old, err = released.Read(folder, own); err != nil || p.old.Version == 0 {
		return nil, err
	}
	var used, unneeded int64
	for _, name := range slices.Sorted(maps.Keys(sizes)) {
		if used += sizes[name]; released.IsData(name) && !slices.Contains(p.old.Unexplained, name) {
			p.Old = append(p.Old, name)
		}
		if (released.IsDerived(name) || released.IsCopy(name)) && !folder.Shared(name) {
			unneeded += sizes[name]
		}
	}
	room := roomIn(folder) + unneeded
	limit := min(cmp.Or(o.MaxBytes, used+room), used+room)
	// A quota does not show as room, so a step is a small part of the folder in any case.
	p.partBytes = max(min(retention.Limit(limit).SegmentBytes(), used/32), leastStepBytes)
	// Many small steps would waste more than the room. Then the store must give up its oldest, to make some.
	if small := max(room/8, leastStepBytes); small < p.partBytes && (used/small*blocksBytes < room || !canPunch(folder)) {
		p.partBytes = small
	}
	p.FileKeys = int(p.partBytes / keyBytes)
	p.listedIsHeld = make([]bool, len(p.old.Excluded))
	if err := p.old.Walk(p.add); err != nil {
		return nil, err
	}
	p.Spares = p.ownBytes <= room/2 && p.bytes+p.ownBytes <= max(used, limit/4*3)-p.memoryBytes()
	if p.Start, p.Unexplained = format.NewID(), p.old.Unexplained; !hasHead {
		p.takeState()
	}
	return new(p.plan), nil
}

func (p *planner) memoryBytes() (bytes int64) {
	for _, m := range p.old.Memories {
		bytes += int64(entriesOf(m)) * keyBytes
	}
	return bytes
}

func (p *planner) add(m released.Message) {
	if m.Number += int64(len(p.twins)); m.Twin { // which has a number of its own now
		p.twins = append(p.twins, m.At)
	}
	flags, number := p.flagsOf(m), first+uint64(m.Number)
	if p.Judge != nil && !m.Twin {
		if order, is := p.Judge.Order(m.Body()); is {
			flags |= format.Standing
			p.addOrder(retention.HeldOrder{Order: order, Key: m.Key, Origin: [32]byte(m.Origin()), At: int64(number)}, m)
		}
	}
	if at, listed := slices.BinarySearch(p.old.Excluded, m.Key.Tag); listed && !m.Twin {
		p.listedIsHeld[at], p.ListedNumbers = true, append(p.ListedNumbers, number)
	}
	if !p.continuesPart(m) {
		p.Parts, p.partFrom = append(p.Parts, released.Part{Source: m.Source}), m.EndsAt
	}
	p.Parts[len(p.Parts)-1].Add(m, uint64(flags))
	bytes := int64(m.Next-m.At) + growthBytes
	if p.bytes += bytes; m.Own {
		p.ownBytes += bytes
	}
}

func (p *planner) continuesPart(m released.Message) bool {
	if len(p.Parts) == 0 {
		return false
	}
	part := &p.Parts[len(p.Parts)-1]
	return part.Source == m.Source && m.EndsAt > part.Last.EndsAt && m.EndsAt-p.partFrom <= p.partBytes &&
		(part.Thinned || m.Number <= part.Last.Number+1)
}

// flagsOf gives each message one shelf, so that the folder does not grow. No call goes by lot,
// where it could outlast its end.
func (p *planner) flagsOf(m released.Message) (flags format.Flags) {
	switch {
	case m.Own:
		flags = format.Mine | 1<<format.Own
	case m.Kind() == message.SOS || p.Judge != nil && p.Judge.About(m.Body()) != message.ID{}:
		flags = 1 << format.SOS
	case m.Source.Thinned:
		flags = 1 << format.Lot
	}
	set := func(flag format.Flags, is bool) {
		if is {
			flags |= flag
		}
	}
	set(format.CameLate, m.Late)
	set(format.Twin, m.Twin)
	set(format.Withheld, m.Withheld)
	set(format.Waits, !m.Late && !m.Passed && !m.Twin && (m.Own || p.keys != nil && p.keys.SignsAs(m.Origin())))
	return flags
}

func (p *planner) addOrder(order retention.HeldOrder, m released.Message) {
	if !m.Own {
		order.Bytes = int64(len(m.Raw))
	}
	if p.orders = append(p.orders, order); len(p.orders) > 2*retention.MostOrders {
		p.chooseOrders()
	}
}

func (p *planner) chooseOrders() {
	if len(p.orders) > 0 {
		p.orders = retention.BestOrders(p.orders, p.Judge.Trusted(), time.Now().Unix(), int64(retention.Unlimited))
	}
}

// places ties to numbers the cursors of the mark, and those at which a file's messages end.
func (p *planner) places() (places []format.Place) {
	for at, before := range p.old.Before {
		twins, _ := slices.BinarySearch(p.twins, at)
		places = append(places, format.Place{Cursor: inbox.Cursor(at), Number: first + uint64(before) + uint64(twins)})
	}
	for _, part := range p.Parts {
		places = append(places, format.Place{Cursor: inbox.Cursor(part.Last.Next), Number: first + uint64(part.Last.Number) + 1})
	}
	slices.SortStableFunc(places, func(a, b format.Place) int { return cmp.Compare(a.Cursor, b.Cursor) })
	return slices.CompactFunc(places, func(a, b format.Place) bool { return a.Cursor == b.Cursor })
}

// takeState makes the old history the folder's own.
func (p *planner) takeState() {
	old := p.old
	last := first + uint64(old.Count) + uint64(len(p.twins))
	p.Head = &format.Head{Secret: old.Salt(), First: first, Last: last, Base: max(old.End, last), Places: p.places()}
	for _, run := range old.Runs {
		p.Head.Line = append(p.Head.Line, format.Start{ID: run.ID, From: inbox.Cursor(run.From)})
	}
	p.Start = old.Runs[len(old.Runs)-1].ID
	p.Notes = format.Notes{Forgotten: old.Forgotten, State: format.State{
		Mark: inbox.Mark{
			Receipt: old.Mark.Receipt, Cursor: inbox.Cursor(old.Mark.Cursor),
			Shown: old.Mark.Shown, ShownCursor: inbox.Cursor(old.Mark.ShownCursor),
		},
		Written: int64(old.End), Credit: old.Listed, Since: old.Since,
	}}
	if len(old.Memories) > 0 {
		p.Notes.State.Spent = format.AllSpent
	}
	p.Senders = format.Senders{Secret: old.Salt()}
	p.Senders.Unknown, p.Senders.Unlisted = old.Senders.Unknown, old.Senders.Unlisted
	for _, sent := range old.Senders.Latest {
		p.Senders.Latest = append(p.Senders.Latest, retention.Sent(sent))
	}
	for i, tag := range old.Excluded {
		if !p.listedIsHeld[i] {
			p.ListedTags = append(p.ListedTags, tag)
		}
	}
	p.chooseOrders()
	for _, order := range p.orders {
		p.Orders = append(p.Orders, uint64(order.At))
	}
	slices.Sort(p.Orders)
	p.Memories, p.Damaged = old.Memories, old.Damaged+len(old.Unexplained)
	for i, part := range p.Parts {
		if !part.Thinned {
			bounds := format.Bounds{Segment: p.firstPart() + uint64(i), From: first + uint64(part.First().Number), To: first + uint64(part.Last.Number) + 1}
			p.Head.Whole = append(p.Head.Whole, bounds)
		}
	}
	if p.needsNoKeys() {
		p.Head.Upgraded = format.Upgraded{State: p.Notes.State, ListedTags: p.ListedTags, ListedNumbers: p.ListedNumbers}
	}
	if old.Doubt != "" {
		p.Logger.Warn("the folder cannot tell what was handed over, so the application will be asked what it has", "cause", old.Doubt)
	}
}

// needsNoKeys reports whether the files of keys have nothing that the messages lack, but for what the head has room for.
func (p *planner) needsNoKeys() bool {
	const mostListed = 256
	return len(p.Memories)+len(p.twins)+p.Damaged == 0 && len(p.Head.Whole) == len(p.Parts) &&
		p.Notes.Forgotten == (retention.Forgotten{}) && len(p.ListedTags)+len(p.ListedNumbers) <= mostListed
}
