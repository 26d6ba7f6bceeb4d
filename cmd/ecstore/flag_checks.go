package main

import (
	"errors"
	"fmt"
	"slices"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"
)

// overridableCommands take extra flags after those of a unit file or a launcher, so their last value of a flag counts.
var overridableCommands = []string{"ecstore bench", "ecstore control", "ecstore demo", "ecstore dev", "ecstore proxy", "ecstore storage", "ecstore storage-host"}

// emptyValueFlags holds, by command, the flags whose empty value has a meaning.
var emptyValueFlags = map[string][]string{
	"ecstore key create":   {"description"},
	"ecstore node add":     {"zone", "rack", "host"},
	"ecstore node replace": {"zone", "rack", "host"},
	"ecstore node update":  {"zone", "rack", "host"},
	"ecstore replicate":    {"admin-listen"},
}

// checkedString refuses the values that a command would ignore: one that a repetition of the flag replaces, and an empty one,
// as from an unset shell variable.
type checkedString struct {
	pflag.Value
	isSet, allowsEmpty bool
}

func (v *checkedString) Set(text string) error {
	if v.isSet && text != v.String() {
		return fmt.Errorf("the flag takes exactly one value, and already has %q", v.String())
	} else if text == "" && !v.allowsEmpty {
		return errors.New("the flag takes exactly one value that is not empty")
	}
	v.isSet = true
	return v.Value.Set(text)
}

// checkStringFlags makes each string flag of command and its subcommands a checkedString.
func checkStringFlags(command *cobra.Command) {
	for _, subcommand := range command.Commands() {
		checkStringFlags(subcommand)
	}
	path := command.CommandPath()
	command.Flags().VisitAll(func(flag *pflag.Flag) {
		if flag.Value.Type() == "string" && !slices.Contains(overridableCommands, path) {
			flag.Value = &checkedString{Value: flag.Value, allowsEmpty: slices.Contains(emptyValueFlags[path], flag.Name)}
		}
	})
}
