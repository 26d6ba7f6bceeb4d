package main

import (
	"cmp"
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"strings"
	"time"

	"github.com/spf13/cobra"
	"github.com/spf13/pflag"

	"ecstore/internal/tools/bench"
	"ecstore/internal/tools/bench/client"
	"ecstore/internal/tools/bench/faults"
	"ecstore/internal/tools/bench/report"
	"ecstore/internal/tools/bench/workload"
	"ecstore/internal/tools/clusterfile"
)

type benchOptions struct {
	config            bench.Config
	endpointList      clusterfile.Cluster
	workloadName      string
	jsonPath          string
	printTimeline     bool
	usesGroupAffinity bool
}

func newBenchCommand() *cobra.Command {
	options := &benchOptions{config: bench.NewDefaultConfig()}
	command := &cobra.Command{
		Use:   "bench",
		Short: "Generate load, optionally inject faults, and check every answer",
		Example: `  ecstore bench --cluster DIR --workload tiles --rate 10000 --duration 60s
  ecstore bench --cluster DIR --workload contended --clients 64 --json result.json
  ecstore bench --cluster DIR --workload rerender --rate 20000 --writers rate=60000
  ecstore bench --cluster DIR --capacity --rate 20000
  ecstore bench --cluster DIR --fault at=10s,for=20s,kind=lag,servers=3,delay=200ms
  ecstore bench --cluster DIR --random-faults --fault-seed 7 --duration 30m --mix get=76,head=4,put=12,tag=19,delete=1`,
		Args: cobra.NoArgs,
		RunE: func(command *cobra.Command, _ []string) error { return options.runBenchmark(command) },
	}
	command.Flags().SortFlags = false
	options.addTargetFlags(command.Flags())
	options.addLoadFlags(command.Flags())
	command.Flags().StringVar(&options.workloadName, "workload", "tiles", "one of "+strings.Join(workload.Names, ", ")+"; the flags down to --seed override its values")
	cobra.CheckErr(command.RegisterFlagCompletionFunc("workload", cobra.FixedCompletions(workload.Names, cobra.ShellCompDirectiveNoFileComp)))
	addWorkloadFlags(command.Flags(), new(workload.Workload))
	options.addFaultFlags(command.Flags())
	options.addOutputFlags(command.Flags())
	command.MarkFlagsOneRequired("cluster", "endpoint")
	command.MarkFlagsMutuallyExclusive("cluster", "endpoint")
	command.MarkFlagsMutuallyExclusive("fault", "random-faults")
	command.MarkFlagsMutuallyExclusive("rate", "clients")
	for _, datasetFlag := range []string{"bucket", "key-prefix", "keys", "size", "large-keys", "large-size"} {
		command.MarkFlagsMutuallyExclusive("resume-history", datasetFlag)
	}
	return command
}

func (o *benchOptions) addTargetFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.config.ClusterPath, "cluster", "", "cluster.json, or the directory that contains it")
	flags.StringSliceVar(&o.endpointList.Endpoints, "endpoint", nil, "endpoint URLs, instead of --cluster")
	flags.BoolVar(&o.usesGroupAffinity, "group-affinity", false,
		"act as a load balancer that routes by placement group; with --endpoint it needs $ECSTORE_CONTROL and $ECSTORE_SECRET_FILE")
	flags.StringVar(&o.endpointList.AccessKey, "access-key", "", "access key for --endpoint (default $AWS_ACCESS_KEY_ID)")
	flags.StringVar(&o.endpointList.SecretKey, "secret-key", "", "secret key for --endpoint (default $AWS_SECRET_ACCESS_KEY)")
	flags.StringVar(&o.endpointList.Region, "region", "us-east-1", "region for --endpoint")
	flags.StringVar(&o.endpointList.API, "api", clusterfile.APIS3, "API of --endpoint: s3 or swift")
	flags.StringVar(&o.endpointList.AuthToken, "auth-token", "", "Swift token for --endpoint")
	flags.StringVar(&o.endpointList.System, "system", client.SystemECStore, "system behind --endpoint; only ecstore must send the X-Ecstore headers")
}

func (o *benchOptions) addLoadFlags(flags *pflag.FlagSet) {
	config := &o.config
	flags.Float64Var(&config.Rate, "rate", config.Rate, "open-loop operations per second; with --capacity, the first rate tried")
	flags.Func("burst", "multiply the rate during a `burst`, such as at=5s,for=3s,factor=3 (repeatable)", func(text string) error {
		burst, err := bench.ParseBurst(text)
		config.Bursts = append(config.Bursts, burst)
		return err
	})
	flags.Func("second-bucket", "add competing `clients` of another bucket, such as kind=missing-keys,connections=3000", func(text string) (err error) {
		config.SecondBucket, err = bench.ParseSecondBucket(text)
		return err
	})
	flags.Func("writers", "add `changes` of the same keys on connections of their own, such as put=9,tag=1,rate=60000,connections=4096", func(text string) (err error) {
		config.Writers, err = bench.ParseWriters(text)
		return err
	})
	flags.Func("history-interval", "enable versioning with this `DURATION` as its history interval after the preload; 0s keeps every version", func(text string) error {
		interval, err := time.ParseDuration(text)
		config.HistoryInterval = &interval
		return err
	})
	flags.BoolVar(&config.FollowsFeed, "feed", false, "enable the bucket's change feed, and measure its lag as a consumer; the clocks must agree")
	flags.IntVar(&config.RetryCount, "retries", 0, "repeat a refused request up to this many times, with exponential backoff")
	flags.IntVar(&config.RequestsPerConnection, "requests-per-connection", 0, "close each connection after this many requests (default: never)")
	flags.IntVar(&config.ClientCount, "clients", 0, "run a closed loop with this many clients")
	flags.DurationVar(&config.Duration, "duration", config.Duration, "length of the measured load; 0 runs only the preload and the final read")
	flags.DurationVar(&config.Warmup, "warmup", config.Warmup, "checked but unmeasured load before the measured load")
	flags.DurationVar(&config.Timeout, "timeout", config.Timeout, "request timeout, restarted after each MiB of a body")
	flags.IntVar(&config.MaxConnections, "max-connections", config.MaxConnections, "limit on the open loop's requests in flight")
	flags.IntVar(&config.ThreadCount, "threads", 0, "number of event loops (default: derived from the load)")
	flags.BoolVar(&config.SearchCapacity, "capacity", false, "search for the highest rate that meets the latency limits for --duration")
	flags.DurationVar(&config.ProbeDuration, "probe-duration", config.ProbeDuration, "length of each probe of --capacity")
	flags.IntVar(&config.Group.Count, "generators", 0, "number of generators that share the keys and one checked history")
	flags.IntVar(&config.Group.Index, "generator-index", 0, "index of this generator among --generators; generator 0 reports for all")
	flags.StringVar(&config.Group.LeaderAddress, "leader", "", "HOST:PORT on which generator 0 listens for the others")
	flags.BoolVar(&config.AllowRefusals, "allow-refusals", false, "pass despite refusals that no fault permits, as in an overload test")
}

func (o *benchOptions) addFaultFlags(flags *pflag.FlagSet) {
	options := &o.config.Faults
	flags.Func("fault", "inject a `fault`, such as at=10s,for=20s,kind=pause,servers=3 (repeatable; see docs/development/benchmarking.md)", func(text string) error {
		scripted, err := faults.Parse(text)
		options.Script = append(options.Script, scripted)
		return err
	})
	flags.BoolVar(&options.Random, "random-faults", false, "inject a seeded random schedule of faults; some destroy data in the cluster")
	flags.StringSliceVar(&options.RandomKinds, "fault-kinds", nil, "kinds that --random-faults may use (default all)")
	flags.Uint64Var(&options.Seed, "fault-seed", options.Seed, "seed of the random schedule and of the choice of servers")
	flags.DurationVar(&options.RecoveryTimeout, "recovery-timeout", options.RecoveryTimeout, "limit on the time to full redundancy after the last fault, and on the audit")
	flags.BoolVar(&o.config.Audit, "audit", false, "finally require 14 fragments of every object, and a disk use of at most 1.3 times the coded size, or 6,500 bytes per object above it")
}

func (o *benchOptions) addOutputFlags(flags *pflag.FlagSet) {
	flags.StringVar(&o.config.SaveHistoryPath, "save-history", "", "write the history to this file")
	flags.StringVar(&o.config.ResumeHistoryPath, "resume-history", "", "continue and verify a saved history instead of preloading")
	flags.BoolVar(&o.config.SkipFinalRead, "skip-final-read", false, "leave the read of every key to a run that resumes the saved history")
	flags.BoolVar(&o.config.SkipCheck, "skip-check", false, "leave the check of the history to a run that resumes it")
	flags.DurationVar(&o.config.TimelineInterval, "interval", o.config.TimelineInterval, "resolution of the timeline")
	flags.BoolVar(&o.printTimeline, "timeline", false, "print the timeline in the summary")
	flags.StringVar(&o.jsonPath, "json", "", `write the report as JSON to this file, or to standard output for "-"`)
}

// addWorkloadFlags binds the override flags to target without changing it.
func addWorkloadFlags(flags *pflag.FlagSet, target *workload.Workload) {
	flags.StringVar(&target.Bucket, "bucket", target.Bucket, `bucket or container, created if missing (default "bench")`)
	flags.StringVar(&target.KeyPrefix, "key-prefix", target.KeyPrefix, `key prefix, distinct for each concurrent generator (default "WORKLOAD/")`)
	flags.IntVar(&target.KeyCount, "keys", target.KeyCount, "number of keys")
	flags.String("size", "", "object size, such as 1GiB, or log-normal sizes: median=16KiB,sigma=0.8,min=1KiB,max=256KiB")
	flags.String("mix", "", "operation weights, such as get=80,put=12,tag=20,delete=1,head=4; put-if and delete-if are a HEAD and a conditional change")
	flags.Float64Var(&target.ReadSkew, "read-skew", target.ReadSkew, "Zipf exponent of GET and HEAD; 0 is uniform")
	flags.Float64Var(&target.WriteSkew, "write-skew", target.WriteSkew, "Zipf exponent of PUT and DELETE")
	flags.Float64Var(&target.TagSkew, "tag-skew", target.TagSkew, "Zipf exponent of tag updates")
	flags.Float64Var(&target.RangeFraction, "range-fraction", target.RangeFraction, "fraction of GETs that read a range")
	flags.Var((*workload.ByteCount)(&target.RangeSize), "range-size", "length of a range")
	flags.IntVar(&target.LargeKeyCount, "large-keys", target.LargeKeyCount, "number of additional keys that take the range reads")
	flags.Var((*workload.ByteCount)(&target.LargeSize), "large-size", "object size of the large keys")
	flags.Uint64Var(&target.Seed, "seed", target.Seed, "seed of the request sequence (default 1)")
}

// buildWorkload applies the flags that the user set to the named workload.
func buildWorkload(name string, flags *pflag.FlagSet) (workload.Workload, error) {
	result, err := workload.Lookup(name)
	overrides := pflag.NewFlagSet("workload", pflag.ContinueOnError)
	addWorkloadFlags(overrides, &result)
	flags.Visit(func(flag *pflag.Flag) {
		switch value := flag.Value.String(); {
		case err != nil || overrides.Lookup(flag.Name) == nil:
		case flag.Name == "size":
			result.Sizes, err = workload.ParseSizes(value, result.Sizes)
		case flag.Name == "mix":
			result.Mix, err = workload.ParseMix(value)
		default:
			err = overrides.Set(flag.Name, value)
		}
	})
	return result, err
}

func (o *benchOptions) loadCluster() (*clusterfile.Cluster, error) {
	if o.config.ClusterPath != "" {
		return clusterfile.Read(o.config.ClusterPath)
	}
	cluster := &o.endpointList
	cluster.AccessKey = cmp.Or(cluster.AccessKey, os.Getenv("AWS_ACCESS_KEY_ID"))
	cluster.SecretKey = cmp.Or(cluster.SecretKey, os.Getenv("AWS_SECRET_ACCESS_KEY"))
	if cluster.API == clusterfile.APIS3 && (cluster.AccessKey == "" || cluster.SecretKey == "") {
		return nil, errors.New("--endpoint needs --access-key and --secret-key, or their environment variables")
	}
	return cluster, nil
}

func (o *benchOptions) runBenchmark(command *cobra.Command) (err error) {
	if o.config.Workload, err = buildWorkload(o.workloadName, command.Flags()); err != nil {
		return err
	}
	if o.config.Cluster, err = o.loadCluster(); err != nil {
		return err
	}
	if o.usesGroupAffinity {
		var directory string
		if o.config.ClusterPath != "" {
			directory = filepath.Dir(clusterfile.ResolvePath(o.config.ClusterPath))
		} else if os.Getenv("ECSTORE_CONTROL") == "" || os.Getenv("ECSTORE_SECRET_FILE") == "" {
			return errors.New("--group-affinity with --endpoint needs $ECSTORE_CONTROL and $ECSTORE_SECRET_FILE")
		}
		session, err := connectOperator(directory, os.Getenv("ECSTORE_CONTROL"), os.Getenv("ECSTORE_SECRET_FILE"))
		if err != nil {
			return fmt.Errorf("--group-affinity: %w", err)
		}
		defer session.Close()
		o.config.GroupAffinity = session
	}
	o.config.Progress = command.ErrOrStderr()
	result, err := bench.Run(command.Context(), o.config)
	if result == nil {
		return err
	}
	if len(result.Failures) > 0 {
		err = errors.Join(err, fmt.Errorf("the run failed: %s", strings.Join(result.Failures, "; ")))
	}
	return errors.Join(err, o.writeReport(command, result))
}

func (o *benchOptions) writeReport(command *cobra.Command, result *report.Report) error {
	if o.jsonPath == "-" {
		return errors.Join(result.WriteText(command.ErrOrStderr(), o.printTimeline), result.WriteJSON(command.OutOrStdout()))
	}
	if err := result.WriteText(command.OutOrStdout(), o.printTimeline); err != nil || o.jsonPath == "" {
		return err
	}
	file, err := os.Create(o.jsonPath)
	if err != nil {
		return err
	}
	return errors.Join(result.WriteJSON(file), file.Close())
}
