package main

import (
	"bufio"
	"context"
	"errors"
	"fmt"
	"io"
	"maps"
	"runtime"
	"runtime/debug"
	"slices"
	"time"

	"github.com/spf13/cobra"
	"github.com/vbauerster/mpb/v8"
	"github.com/vbauerster/mpb/v8/decor"

	"ecstore/internal/tools/sim"
)

func newSimulateCommand() *cobra.Command {
	var batch sim.Batch
	var seed uint64
	var isTraced bool
	command := &cobra.Command{
		Use:     "simulate",
		Short:   "Check the protocol in a deterministic simulation with faults",
		Example: "  ecstore simulate --seeds 100000\n  ecstore simulate --seed 42 --trace",
		Args:    cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error {
			switch {
			case command.Flags().Changed("seed"):
				return simulateSeed(command.OutOrStdout(), seed, isTraced)
			case isTraced:
				return errors.New("--trace needs --seed")
			case batch.SeedCount == 0 || batch.WorkerCount < 1 || batch.MaxFailures < 1:
				return errors.New("--seeds, --workers and --max-failures must be at least 1")
			}
			return simulateBatch(command.Context(), command.OutOrStdout(), command.ErrOrStderr(), batch)
		},
	}
	flags := command.Flags()
	flags.Uint64Var(&batch.SeedCount, "seeds", 10000, "number of seeds to run")
	flags.Uint64Var(&batch.FirstSeed, "first-seed", 1, "first of those seeds")
	flags.IntVar(&batch.WorkerCount, "workers", runtime.GOMAXPROCS(0), "seeds to run in parallel")
	flags.IntVar(&batch.MaxFailures, "max-failures", 10, "stop after this many failed seeds")
	flags.Uint64Var(&seed, "seed", 0, "run this seed only")
	flags.BoolVar(&isTraced, "trace", false, "print every event of --seed")
	command.MarkFlagsMutuallyExclusive("seed", "seeds")
	command.MarkFlagsMutuallyExclusive("seed", "first-seed")
	return command
}

func simulateSeed(output io.Writer, seed uint64, isTraced bool) error {
	buffered := bufio.NewWriter(output)
	var trace io.Writer
	if isTraced {
		trace = buffered
	}
	counters, violation := sim.RunSeed(seed, trace)
	printCounters(buffered, counters)
	if violation != nil {
		return errors.Join(fmt.Errorf("seed %d: %w", seed, violation), buffered.Flush())
	}
	fmt.Fprintf(buffered, "seed %d passed\n", seed)
	return buffered.Flush()
}

func simulateBatch(ctx context.Context, output, progressOutput io.Writer, batch sim.Batch) error {
	debug.SetGCPercent(sim.GCPercent)
	progress := mpb.New(mpb.WithOutput(progressOutput))
	bar := progress.AddBar(int64(batch.SeedCount), mpb.PrependDecorators(decor.CountersNoUnit("%d / %d seeds")),
		mpb.AppendDecorators(decor.AverageETA(decor.ET_STYLE_GO)))
	batch.OnSeed = func(failure *sim.Failure) {
		bar.Increment()
		if failure != nil {
			fmt.Fprintf(output, "\nseed %d: %v\n  replay: %s\n\n", failure.Seed, failure.Violation, failure.FormatReplayCommand())
		}
	}
	started := time.Now()
	summary := batch.Run(ctx)
	progress.Shutdown()

	printCounters(output, summary.Counters)
	if len(summary.Failures) > 0 {
		return fmt.Errorf("%d of %d seeds failed", len(summary.Failures), summary.SeedCount)
	}
	fmt.Fprintf(output, "%d seeds passed in %v\n", summary.SeedCount, time.Since(started).Round(time.Second/10))
	return ctx.Err()
}

func printCounters(output io.Writer, counters sim.Counters) {
	for _, name := range slices.Sorted(maps.Keys(counters)) {
		fmt.Fprintf(output, "%12d  %s\n", counters[name], name)
	}
}
