// Package change coordinates the operations that change a key. Write, Update and Delete are unconditional, and
// ConditionalChange runs ballots to replace one particular state. Completion, UploadRecord and SelfCopy are
// procedures that run several operations through an Executor.
//
// docs/design/writes.md, conditional-writes.md and multipart.md give the rules.
package change
