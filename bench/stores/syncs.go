package main

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"syscall"
)

// syncs compares ways to make room for a log, each with a relay's groups.
func syncs() {
	const groups, groupBytes, stepBytes = 3000, 6600, 128 << 10
	zeros := make([]byte, stepBytes)
	for _, way := range []struct {
		name string
		grow func(f *os.File, at int64) error
	}{
		{"append", func(*os.File, int64) error { return nil }},
		{"fallocate", func(f *os.File, at int64) error { return syscall.Fallocate(int(f.Fd()), 0, at, stepBytes) }},
		{"zeros", func(f *os.File, at int64) error { _, err := f.WriteAt(zeros, at); return err }},
		{"zeros by 16 KiB", func(f *os.File, at int64) (err error) {
			for i := int64(0); i < stepBytes && err == nil; i += 16 << 10 {
				_, err = f.WriteAt(zeros[:16<<10], at+i)
			}
			return err
		}},
	} {
		f := must(os.Create(filepath.Join(*dir, way.name)))
		var t timings
		var size int64
		fmt.Println(way.name)
		measure(groups*relayGroup, func() {
			for at := int64(0); at < groups*groupBytes; at += groupBytes {
				t.time(func() {
					for ; size < at+1<<20; size += stepBytes {
						check(way.grow(f, size))
					}
					must(f.WriteAt(zeros[:groupBytes], at))
					check(syscall.Fdatasync(int(f.Fd())))
				})
			}
		})
		t.print("write and sync")
		check(errors.Join(f.Close(), os.Remove(f.Name())))
	}
}
