//go:build !unix

package main

func checkOwner(string) error { return nil }

func checkRunner(string) error { return nil }

func keepOpenToRoot(string) {}
