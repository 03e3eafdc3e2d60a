package tables

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"sync"

	"github.com/ncruces/go-sqlite3"
	"github.com/ncruces/go-sqlite3/vfs"
)

// The journal only undoes a step that has no room. After a crash the file is thrown away.
const setUp = `
	PRAGMA page_size = %d; PRAGMA cache_size = 64; PRAGMA auto_vacuum = NONE; PRAGMA secure_delete = OFF;
	PRAGMA locking_mode = EXCLUSIVE; PRAGMA journal_mode = MEMORY; PRAGMA temp_store = MEMORY;
	CREATE TABLE IF NOT EXISTS blocks (first BLOB NOT NULL UNIQUE, block BLOB NOT NULL)`

// database keeps blocks in SQLite. Any goroutine may find one, while one at a time writes.
type database struct {
	readers *readers // each Tx since the last Save began; see Set.Save
	// unsure is from a sync that failed. The system may have dropped those writes, and would not say so again.
	unsure error

	mu              sync.Mutex // never held while the disk is written
	pages           pages
	conn            *sqlite3.Conn
	get, put, erase *sqlite3.Stmt
	broken          error
}

// openDatabase takes over a file, which may be empty, and closes it if it fails.
func openDatabase(file *os.File) (*database, error) {
	db := &database{readers: new(readers), pages: pages{file: file, unwritten: map[int64]*[pageBytes]byte{}}}
	name := fmt.Sprintf("tables-%p", db)
	vfs.Register(name, &db.pages)
	if err := db.use(func() error {
		info, err := file.Stat()
		if err != nil {
			return err
		}
		db.pages.size = info.Size()
		if db.conn, err = sqlite3.Open("file:blocks?vfs=" + name); err != nil {
			return err
		}
		err = db.conn.Exec(fmt.Sprintf(setUp, pageBytes))
		prepare := func(sql string) (statement *sqlite3.Stmt) {
			if err == nil {
				statement, _, err = db.conn.Prepare(sql)
			}
			return statement
		}
		db.get = prepare(`SELECT block FROM blocks WHERE first <= +? ORDER BY first DESC LIMIT 1`) // without the plus, each value is planned for anew
		db.put = prepare(`INSERT INTO blocks VALUES (?, ?) ON CONFLICT DO UPDATE SET block = excluded.block`)
		db.erase = prepare(`DELETE FROM blocks WHERE first = ?`)
		if err == nil && info.Size() == 0 {
			err = db.store((&block{to: lastSpot}).appendTo(nil))
		}
		return err
	}); err != nil {
		db.close()
		return nil, errors.New(err.Error()) // not ErrDamaged, since no table rests on it yet
	}
	return db, nil
}

// close waits for the readers.
func (db *database) close() {
	db.readers.finish()
	db.mu.Lock()
	defer db.mu.Unlock()
	db.broken = ErrOvertaken
	for _, part := range []func() error{db.get.Close, db.put.Close, db.erase.Close, db.conn.Close, db.pages.file.Close} {
		_ = guard(part) // what matters has been synced
	}
	vfs.Unregister(fmt.Sprintf("tables-%p", db))
}

// use gives f the connection. SQLite writes only to memory, so any failure but want of room is damage.
func (db *database) use(f func() error) error {
	db.mu.Lock()
	defer db.mu.Unlock()
	if db.broken == nil {
		if err := guard(f); errors.Is(err, sqlite3.FULL) {
			return errNoRoom
		} else if err != nil {
			db.broken = fmt.Errorf("%w: %w", ErrDamaged, err)
		}
	}
	return db.broken
}

// guard turns a panic, which is how the engine reports a stray pointer or a lack of memory, into an error.
func guard(f func() error) (err error) {
	defer func() {
		if cause := recover(); cause != nil {
			err = fmt.Errorf("%v", cause)
		}
	}()
	return f()
}

// find replaces a block with the one that covers a spot.
func (db *database) find(at spot, b *block) error {
	return db.use(func() error { return db.load(at, b) })
}

func (db *database) load(at spot, b *block) error {
	stored := at.appendTo(b.stored[:0])
	if err := db.get.BindBlob(1, stored); err != nil {
		return err
	}
	if stored = stored[:0]; db.get.Step() {
		stored = db.get.ColumnBlob(0, stored)
	}
	var sound bool
	*b, sound = decodeBlock(stored)
	err := db.get.Reset()
	if err == nil && (!sound || !b.covers(at)) {
		err = errors.New("a block is missing, or its checksum is wrong")
	}
	return err
}

func (db *database) store(encoded []byte) error {
	return cmp.Or(db.put.BindBlob(1, encoded[:spotBytes]), db.put.BindBlob(2, encoded), db.put.Exec())
}

func (db *database) drop(b *block) error {
	return cmp.Or(db.erase.BindBlob(1, b.stored[:spotBytes]), db.erase.Exec())
}

// transact makes all of f's changes or none, within a size of file. If it is only the disk that refuses them, they stand in memory.
func (db *database) transact(maxBytes int64, f func() error) error {
	if err := db.flush(); err != nil {
		return err
	}
	if err := db.use(func() error {
		err := db.conn.Exec(fmt.Sprintf(`PRAGMA max_page_count = %d; BEGIN`, maxBytes/pageBytes))
		if err == nil {
			err = f()
		}
		if err == nil {
			return db.conn.Exec(`COMMIT`)
		}
		if !db.conn.GetAutocommit() {
			return cmp.Or(db.conn.Exec(`ROLLBACK`), err)
		}
		return err
	}); err != nil {
		return err
	}
	return db.flush()
}

func (db *database) flush() error {
	if db.unsure != nil || len(db.pages.unwritten) == 0 {
		return db.unsure
	}
	if err := db.pages.flush(); err != nil {
		return err
	}
	db.mu.Lock()
	defer db.mu.Unlock()
	db.pages.flushed()
	return nil
}

// mark says in the file whether it holds whole saves. The syncs keep a power cut from leaving that mark on half of one.
func (db *database) mark(whole bool) error {
	version := 0
	if whole {
		version = 1
		db.sync()
	}
	err := db.transact(db.pages.size, func() error { return db.conn.Exec(fmt.Sprint(`PRAGMA user_version = `, version)) })
	if !whole {
		db.sync()
	}
	return cmp.Or(err, db.unsure)
}

func (db *database) sync() { db.unsure = cmp.Or(db.unsure, db.pages.file.Sync()) }

func (db *database) whole() bool { return db.number(`PRAGMA user_version`) == 1 }

// used is the size of the file without its free pages.
func (db *database) used() int64 { return db.pages.size - db.number(`PRAGMA freelist_count`)*pageBytes }

// number is zero if the database is broken, which its next use reports.
func (db *database) number(sql string) (n int64) {
	_ = db.use(func() error {
		statement, _, err := db.conn.Prepare(sql)
		if err != nil {
			return err
		}
		if statement.Step() {
			n = statement.ColumnInt64(0)
		}
		return statement.Close()
	})
	return n
}
