package store

import (
	"reflect"
	"testing"
)

func TestEachJobIsGivenTheJobsThatItNamesAndThoseComeBeforeIt(t *testing.T) {
	s, places := reflect.ValueOf(newStore()).Elem(), map[reflect.Type]int{}
	for i := range s.NumField() {
		places[reflect.PointerTo(s.Field(i).Type())] = i
	}
	for i := range s.NumField() {
		job := s.Type().Field(i)
		for j := 0; job.Anonymous && j < job.Type.NumField(); j++ {
			used := s.Field(i).Field(j)
			switch place, isJob := places[used.Type()]; {
			case used.Type() == reflect.TypeFor[*Store](), isJob && place >= i:
				t.Errorf("the %s uses a %v, which does not come before it", job.Name, used.Type())
			case isJob && used.Pointer() != s.Field(place).UnsafeAddr():
				t.Errorf("the %s is not given the store's %v", job.Name, used.Type())
			}
		}
	}
}
