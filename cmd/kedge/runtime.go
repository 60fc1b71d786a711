// The runtime would wake each second to read the cgroup's limit again, and so interrupt a rank.
//go:debug updatemaxprocs=0

package main
