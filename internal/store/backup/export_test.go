package backup

// RestoreIn is Restore in a folder that is locked already.
var RestoreIn = (*Archive).restoreIn
