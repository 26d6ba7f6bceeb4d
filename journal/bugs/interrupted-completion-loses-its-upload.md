# The retry of an interrupted completion got NoSuchUpload

**Found by** reading the code, and then shown on real processes.

**How it showed.** A proxy was killed while 120 Completes were at different steps, and each key was then overwritten or deleted. 57 retries whose object had not been visible got `NoSuchUpload`, and their parts were deleted. Now none does.

| Trigger | Cause | Fix |
|---|---|---|
| An unconditional Complete, then a PUT or DELETE | Nothing shows whether the version was published in between | It need not be known. All attempts are one write that began before the change, so the retry joins the claim and succeeds, as an attempt that is overtaken in flight already did. |
| A conditional Complete, then a PUT or DELETE | The unconditional version has no ancestors | The [decisions](conditional-race-gets-503.md) show whether an attempt was chosen. If none was, the retry replaces the present base. |
| The key is absent, and the partition reclaims another key's tombstone | That could have been the tombstone of the published object | The floors stay below every claim |
| An Abort while a server is down | It freed the parts and answered `NoSuchUpload`, although the outcome was unknown | 503 |
| The upload expires during a Complete | The collector deleted the record and the parts without an outcome | It decides an abort first |

| Rejected, by reasoning | Why |
|---|---|
| Publish again above the overwrite | The first attempt may have been read, and the upload would then undo an acknowledged change |
| Keep only the tombstone of the upload's own key | The floors would still pass the position, and a new one needs a proof from all 14 slots |

**Cost.** A partition reclaims no tombstone that follows an interrupted Complete until its upload ends: 7 days by default if no client returns. Each step of the floors lists the server's open uploads.
After an interrupted unconditional Complete, an Abort needs all 14 servers. A retry after an overwrite lands fragments that repair then collects.

**What remained** has [its own fix](evidence-of-a-completion-is-evicted.md), which also shortens those 7 days.

**Tests.** `TestInterruptedCompletionTakesEffectBeforeALaterChange`, `TestInterruptedCompletionOutlivesTheTombstoneOfAnotherKey`, `TestMarkerOnAStoppedServerExcludesAbort` and `decisions_test.go` in the simulator, each with a mutant;
`TestWatermarksStayBelowTheClaimOfAnUpload` on real stores; `TestUploadWithAnUnknownOutcomeKeepsItsParts`.
