//go:build unix

package main

import (
	"fmt"
	osuser "os/user"

	"floodlight.example/floodlight/internal/store/backup"
)

// checkOwner keeps root from writing files that the folder's node could not read.
func checkOwner(dir string) error {
	user, other := backup.OtherOwner(dir)
	if !other {
		return nil
	}
	name := fmt.Sprintf("'#%d'", user)
	if owner, err := osuser.LookupId(fmt.Sprint(user)); err == nil {
		name = owner.Username
	}
	return fmt.Errorf("the node on %s could not read what root writes there\nRun this as its user, with sudo -u %s", dir, name)
}
