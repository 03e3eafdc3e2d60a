package vfs_test

import (
	"errors"
	"io"
	"io/fs"
	"strconv"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"floodlight.example/floodlight/internal/store/vfs"
	"floodlight.example/floodlight/internal/store/vfs/memfs"
)

func TestPoolGivesManyReadersTheirFilesAndKeepsFewOpen(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := memfs.New()
		folder.Fault = func(memfs.Op, string, int64, int64) error { time.Sleep(time.Millisecond); return nil }
		pool := vfs.NewPool(folder, 8)
		var files []*vfs.Pooled
		for i := range 31 {
			folder.Put(strconv.Itoa(i), []byte{byte(i)})
			files = append(files, pool.File(strconv.Itoa(i)))
		}
		var readers sync.WaitGroup
		for step := range 6 {
			readers.Go(func() {
				for turn := range 100 {
					b, i := []byte{255}, turn*step%len(files)
					if _, err := files[i].ReadAt(b, 0); err != nil || int(b[0]) != i {
						t.Errorf("file %d gives %v, %v", i, b, err)
					}
				}
			})
		}
		if readers.Wait(); folder.OpenFiles() != 8 {
			t.Errorf("%d files are open", folder.OpenFiles())
		}
	})
}

func TestPooledFileThatIsClosedWhileItOpensStaysClosed(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		folder := memfs.New()
		file := vfs.NewPool(folder, 8).File("late")
		if _, err := file.ReadAt(make([]byte, 1), 0); !errors.Is(err, io.EOF) {
			t.Errorf("a missing file gives %v", err)
		}
		folder.Put("late", []byte{1})
		folder.Fault = func(memfs.Op, string, int64, int64) error { time.Sleep(time.Second); return nil }
		go func() { _, _ = file.ReadAt(make([]byte, 1), 0) }()
		synctest.Wait()
		_ = file.Close()
		time.Sleep(time.Minute)
		if _, err := file.ReadAt(make([]byte, 1), 0); !errors.Is(err, fs.ErrClosed) || folder.OpenFiles() != 0 || folder.Reads != 1 {
			t.Errorf("after %d reads it gives %v, and %d files are open", folder.Reads, err, folder.OpenFiles())
		}
	})
}
