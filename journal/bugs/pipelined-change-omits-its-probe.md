# A pipelined change replaced a version that its client had never received

**Found by** a tester (a model), in a review of the argument for changes without a probe. No release had this bug.

**How it showed.** A client pipelines a HEAD and a PUT with `If-Match: *`, gives up, and its FIN is lost. Another client's later PUT gets 200. The HEAD then returns that
version, and the abandoned PUT replaces it without a probe. Every PUT of a versioned bucket is conditional, and takes the same path.

**Cause.** A conditional change omits its probe if its client has received the base. The proxy assumed that for every request that was not yet in its input buffer
when the response ended. A pipelined request can still be in the kernel's buffer or in the network then.

**Fix.** The client must have acknowledged the previous response, as for an unconditional change. That replaces the check of the input buffer. It costs one `ioctl` for each
conditional change that omits its probe, and no round trip, because a request that follows the response carries the acknowledgement.

**Test.** `TestPipelinedChangeReplacesNoVersionOfAnUnacknowledgedResponse`, with a mutant. On real processes, that mutant gives 44 violations in
`TestAbandonedRequestReplacesNoLaterChangeOfAVersionedBucket`, for PUTs, copies, completions and both kinds of deletion.
