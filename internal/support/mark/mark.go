// Package mark names the mesh's mechanisms where they stand in the code, so that bench/ablate can switch each off and
// see its test fail.
//
// In a normal build every mark is on, and compiles to nothing. A build with the tag "marks" reads two variables:
//
//	ABLATE=name,name  switches those mechanisms off
//	SHIFT=n           gives every simulation and test rig other random draws
package mark
