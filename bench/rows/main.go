// Command rows times two ways to keep the index of calls: the blocks of package tables, and a row of SQLite for each
// call, with indexes. Each gets the same calls, of which nine in ten end a while later, and the same questions.
//
//	go run ./bench/rows [-calls 1000000]
package main

import (
	"bytes"
	"encoding/binary"
	"flag"
	"fmt"
	"log"
	"math/rand/v2"
	"os"
	"path/filepath"
	"runtime"
	"strings"
	"time"

	"github.com/ncruces/go-sqlite3"

	"floodlight.example/floodlight/internal/dispatch/index/tables"
)

const lag, inOneSave, restBytes = 24_000, 40_000, 70

var words = strings.Fields("two on the roof water rising near Mill Lane child needs insulin boat help upstairs road bridge")

func must[T any](value T, err error) T {
	if err != nil {
		log.Fatal(err)
	}
	return value
}

// call has the place of its last message, as in the index.
type call struct {
	id, place, sender, danger int64
	words                     []byte
}

func callOf(n int) call {
	dice := rand.New(rand.NewPCG(uint64(n), 0))
	c := call{id: dice.Int64(), place: int64(2 * n), sender: dice.Int64N(20_000), danger: min(dice.Int64N(100), 1)}
	for range 4 + dice.IntN(16) {
		c.words = append(append(c.words, words[dice.IntN(len(words))]...), ' ')
	}
	return c
}

// engine answers each question with a count, which must be the same for both.
type engine interface {
	save(add func())
	add(c call)
	end(c call, place int64)
	find(ids []int64) int
	// crowded counts the senders with over ten open calls, which the desk's list needs to know.
	crowded() int
	grave() int
	search(word string) int
}

func main() {
	calls := flag.Int("calls", 1_000_000, "how many")
	flag.Parse()
	runtime.GOMAXPROCS(1)
	dir := must(os.MkdirTemp("", "rows"))
	defer os.RemoveAll(dir)
	ids := make([]int64, 20_000)
	for i := range ids {
		ids[i] = callOf(i * 7919 % *calls).id
	}
	for name, open := range map[string]func(string) engine{"blocks": openBlocks, "rows": openRows} {
		e := open(filepath.Join(dir, name))
		timed := func(what string, work func() int) {
			began := time.Now()
			count := work()
			fmt.Printf("%s: %s %.3f s (%d)\n", name, what, time.Since(began).Seconds(), count)
		}
		timed("fill", func() int { return fill(e, *calls) })
		timed("by id", func() int { return e.find(ids) })
		timed("grave", e.grave)
		timed("crowded", e.crowded)
		timed("search", func() int { return e.search("insulin roof") })
		fmt.Printf("%s: %d MB\n", name, must(os.Stat(filepath.Join(dir, name))).Size()/1e6)
	}
}

func fill(e engine, calls int) int {
	for first := 0; first < calls; first += inOneSave {
		e.save(func() {
			for n := first; n < min(first+inOneSave, calls); n++ {
				if e.add(callOf(n)); n >= lag && n%10 != 0 {
					e.end(callOf(n-lag), int64(2*n+1))
				}
			}
		})
	}
	return calls
}

type rows struct {
	*sqlite3.Conn
	insert, update, byID *sqlite3.Stmt
}

func openRows(path string) engine {
	r := &rows{Conn: must(sqlite3.Open(path))}
	must(0, r.Exec(`PRAGMA page_size = 16384; PRAGMA cache_size = -65536; PRAGMA journal_mode = MEMORY; PRAGMA locking_mode = EXCLUSIVE;
		CREATE TABLE calls (place INTEGER PRIMARY KEY, id, sender, danger, open, rest, words);
		CREATE INDEX by_id ON calls (id);
		CREATE INDEX by_urgency ON calls (danger, place) WHERE open;
		CREATE INDEX by_sender ON calls (sender) WHERE open`))
	r.insert = r.prepare(fmt.Sprintf(`INSERT INTO calls VALUES (?, ?, ?, ?, 1, zeroblob(%d), ?)`, restBytes))
	r.update, r.byID = r.prepare(`UPDATE calls SET place = ?, open = 0 WHERE id = ?`), r.prepare(`SELECT length(rest) > 0 FROM calls WHERE id = ?`)
	return r
}

func (r *rows) prepare(sql string) *sqlite3.Stmt {
	s, _, err := r.Prepare(sql)
	return must(s, err)
}

// run gives the first number of the answer.
func run(s *sqlite3.Stmt, numbers ...int64) (answer int) {
	for i, n := range numbers {
		must(0, s.BindInt64(1+i, n))
	}
	if s.Step() {
		answer = s.ColumnInt(0)
	}
	return must(answer, s.Reset())
}

func (r *rows) save(add func()) {
	must(0, r.Exec(`BEGIN`))
	add()
	must(0, r.Exec(`COMMIT`))
}

func (r *rows) add(c call) {
	r.find([]int64{c.id})
	must(0, r.insert.BindBlob(5, c.words))
	run(r.insert, c.place, c.id, c.sender, c.danger)
}

func (r *rows) end(c call, place int64) { run(r.update, place, c.id) }

func (r *rows) find(ids []int64) (found int) {
	for _, id := range ids {
		found += run(r.byID, id)
	}
	return found
}

func (r *rows) grave() int {
	return run(r.prepare(`SELECT count(*) FROM calls WHERE open AND danger = 0`))
}

func (r *rows) crowded() int {
	return run(r.prepare(`SELECT count(*) FROM (SELECT 1 FROM calls WHERE open GROUP BY sender HAVING sum(length(rest) > 0) > 10)`))
}

func (r *rows) search(word string) int {
	return run(r.prepare(fmt.Sprintf(`SELECT count(*) FROM calls INDEXED BY by_urgency WHERE open AND instr(words, x'%x')`, word)))
}

const (
	idTable tables.Table = iota
	openTable
	endedTable
	openWords
	endedWords
)

type blocks struct {
	*tables.Set
	tx *tables.Tx
}

func openBlocks(path string) engine {
	return &blocks{Set: tables.Open(path, func(int64) bool { return true })}
}

func at(place int64) tables.Key { return tables.Key{A: uint64(place)} }

func (b *blocks) save(add func()) {
	must(0, b.Update(func(tx *tables.Tx) error { b.tx = tx; add(); return nil }))
	b.Save()
	b.Wait()
}

func (b *blocks) put(c call, rows, words tables.Table) {
	row := binary.BigEndian.AppendUint64(make([]byte, restBytes, restBytes+9), uint64(c.sender))
	b.tx.Put(idTable, tables.Key{A: uint64(c.id), B: uint64(c.place + 1)}, []byte{})
	b.tx.Put(rows, at(c.place), append(row, byte(c.danger)))
	b.tx.Put(words, at(c.place), c.words)
}

func has(tx *tables.Tx, id int64) (found bool) {
	for key := range tx.Under(idTable, uint64(id)) {
		found = tx.Get(openTable, at(int64(key.B-1))) != nil || tx.Get(endedTable, at(int64(key.B-1))) != nil
	}
	return found
}

func (b *blocks) add(c call) {
	has(b.tx, c.id)
	b.put(c, openTable, openWords)
}

func (b *blocks) end(c call, place int64) {
	has(b.tx, c.id)
	b.tx.Delete(idTable, tables.Key{A: uint64(c.id), B: uint64(c.place + 1)})
	b.tx.Delete(openTable, at(c.place))
	b.tx.Delete(openWords, at(c.place))
	c.place = place
	b.put(c, endedTable, endedWords)
}

func (b *blocks) read(f func(*tables.Tx)) {
	tx := b.Begin()
	must(0, tx.Run(func() error { f(tx); return nil }))
}

func (b *blocks) find(ids []int64) (found int) {
	b.read(func(tx *tables.Tx) {
		for _, id := range ids {
			if has(tx, id) {
				found++
			}
		}
	})
	return found
}

func (b *blocks) count(table tables.Table, counts func([]byte) bool) (n int) {
	b.read(func(tx *tables.Tx) {
		for _, value := range tx.From(table, tables.Key{}) {
			if counts(value) {
				n++
			}
		}
	})
	return n
}

func (b *blocks) grave() int {
	return b.count(openTable, func(row []byte) bool { return row[restBytes+8] == 0 })
}

func (b *blocks) crowded() int {
	calls := map[uint64]int{}
	return b.count(openTable, func(row []byte) bool {
		sender := binary.BigEndian.Uint64(row[restBytes:])
		calls[sender]++
		return calls[sender] == 11
	})
}

func (b *blocks) search(word string) int {
	return b.count(openWords, func(words []byte) bool { return bytes.Contains(words, []byte(word)) })
}
