// Command timetable shows where the time of a run on several machines goes. benchmarks/run-distributed calls it.
package main

import (
	"errors"
	"fmt"
	"os"
)

const usage = `usage: timetable sample FLAG...               samples this machine until it is killed; -h lists the flags
       timetable print SUMMARY MACHINE...     prints Markdown tables from a merged summary and the files of sample`

func main() {
	err := errors.New(usage)
	if len(os.Args) > 1 && os.Args[1] == "sample" {
		err = sampleMachine(os.Args[2:])
	} else if len(os.Args) > 3 && os.Args[1] == "print" {
		err = printTables(os.Stdout, os.Args[2], os.Args[3:])
	}
	if err != nil {
		fmt.Fprintln(os.Stderr, err)
		os.Exit(1)
	}
}
