package main

import (
	"context"
	"encoding/hex"

	"github.com/spf13/cobra"

	"ecstore/internal/base/security"
)

// deriveProfileToken returns a password that grants nothing but profiles, and does not reveal the cluster secret.
func deriveProfileToken(credentials *security.Credentials) string {
	return hex.EncodeToString(credentials.ComputeMAC("profiles", nil))
}

func newProfileTokenCommand() *cobra.Command {
	return newOperatorCommand("profile-token", "Print the password of /debug/pprof/ on the admin addresses", cobra.NoArgs,
		func(_ context.Context, s *operatorSession, _ []string) error {
			token := deriveProfileToken(s.credentials)
			return s.printMessage(map[string]any{"token": token}, "%s", token)
		})
}
