package main

import (
	"errors"
	"fmt"
	"io"
	"io/fs"
	"strconv"

	"github.com/spf13/cobra"

	"ecstore/internal/tools/clusterfile"
	"ecstore/internal/tools/devcluster"
	"ecstore/internal/tools/harddisk"
)

// Above maxOneDiskNodes, a process for each disk would spend most of a machine on wake-ups.
const (
	maxOneDiskNodes     = 200
	defaultDisksPerHost = 10
)

func newDevCommand() *cobra.Command {
	config := devcluster.DefaultConfig
	var proxyCacheSize byteSize
	var emulatesHardDisks bool
	command := &cobra.Command{Use: "dev", Short: "Run a complete cluster on loopback", Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error {
		if !command.Flags().Changed("disks-per-host") && config.NodeCount > maxOneDiskNodes {
			config.DisksPerHost = defaultDisksPerHost
		}
		if err := inheritDevLayout(command, &config); err != nil {
			return err
		}
		if command.Flags().Changed("proxy-cache-size") {
			config.ProxyFlags = append(config.ProxyFlags, "--cache-size", strconv.FormatInt(int64(proxyCacheSize), 10))
		}
		if config.FlashQuotaBytes != 0 {
			if err := checkFlashQuota(byteSize(config.FlashQuotaBytes)); err != nil {
				return err
			}
		}
		if emulatesHardDisks {
			config.StorageFlags = append(config.StorageFlags, "--"+harddisk.Flag)
		}
		return devcluster.Run(command.Context(), config, command.ErrOrStderr(), func(cluster *clusterfile.Cluster) {
			printDevInstructions(command.OutOrStdout(), config.Directory, cluster)
		})
	}
	flags := command.Flags()
	flags.StringVar(&config.Directory, "dir", "", "directory for data, logs and cluster.json")
	flags.IntVar(&config.NodeCount, "nodes", config.NodeCount, "number of storage servers")
	flags.IntVar(&config.DisksPerHost, "disks-per-host", config.DisksPerHost,
		fmt.Sprintf("number of storage servers in one process; %d if omitted with more than %d nodes", defaultDisksPerHost, maxOneDiskNodes))
	flags.IntVar(&config.ProxyCount, "proxies", config.ProxyCount, "number of proxies")
	flags.IntVar(&config.ControlCount, "controls", config.ControlCount, "number of control members: 1, 3 or 5")
	flags.IntVar(&config.RackCount, "racks", config.RackCount, "number of racks, filled round-robin")
	flags.IntVar(&config.PartitionCount, "partitions", 0, "number of partitions (default: 128 to 4096, by --nodes)")
	flags.IntVar(&config.BasePort, "base-port", config.BasePort, "port of the first proxy; the cluster uses 100 + 2 per node from there")
	flags.Var(&proxyCacheSize, "proxy-cache-size", "--cache-size of each proxy")
	command.Flag("proxy-cache-size").DefValue = ""
	flags.Var((*byteSize)(&config.FlashQuotaBytes), "flash-quota", "give each storage server a flash directory with this quota")
	command.Flag("flash-quota").DefValue = ""
	flags.IntVar(&config.FirstFlashIndex, "flash-from", 0, "give a flash directory only to the storage processes from this index on")
	flags.BoolVar(&emulatesHardDisks, "hard-disks", false, "emulate a hard disk without a page cache for each storage server")
	flags.StringArrayVar(&config.StorageFlags, "storage-flag", nil, "extra argument for each storage server, such as --storage-flag=--log-level=debug")
	flags.StringArrayVar(&config.ProxyFlags, "proxy-flag", nil, "extra argument for each proxy")
	flags.StringToStringVar(&config.StorageEnvironment, "storage-env", nil, "NAME=VALUE to set for each storage server, such as GOMAXPROCS=2")
	flags.StringToStringVar(&config.ProxyEnvironment, "proxy-env", nil, "NAME=VALUE to set for each proxy")
	markFlagsRequired(command, "dir")
	command.AddCommand(newDevAddNodeCommand())
	return command
}

// inheritDevLayout takes the values of omitted flags from an earlier run in the same directory.
func inheritDevLayout(command *cobra.Command, config *devcluster.Config) error {
	stored, err := devcluster.ReadConfig(config.Directory)
	if errors.Is(err, fs.ErrNotExist) {
		return nil
	} else if err != nil {
		return err
	}
	for name, value := range map[string]int{
		"nodes": stored.NodeCount, "proxies": stored.ProxyCount, "controls": stored.ControlCount, "disks-per-host": stored.DisksPerHost,
		"racks": stored.RackCount, "partitions": stored.PartitionCount, "base-port": stored.BasePort, "flash-quota": int(stored.FlashQuotaBytes),
		"flash-from": stored.FirstFlashIndex,
	} {
		if !command.Flags().Changed(name) {
			err = errors.Join(err, command.Flags().Set(name, strconv.Itoa(value)))
		}
	}
	return err
}

func printDevInstructions(w io.Writer, directory string, cluster *clusterfile.Cluster) {
	serverCount := 0
	for _, process := range cluster.FilterByRole(clusterfile.RoleStorage) {
		serverCount += len(process.ListServers())
	}
	fmt.Fprintf(w, `ecstore is ready: %d storage servers, S3 at %v, described in %s

  export AWS_ACCESS_KEY_ID=%s AWS_SECRET_ACCESS_KEY=%s AWS_DEFAULT_REGION=%s
  aws --endpoint-url %[7]s s3 mb s3://tiles
  echo hello | aws --endpoint-url %[7]s s3 cp - s3://tiles/0/0/0.txt
  aws --endpoint-url %[7]s s3 cp s3://tiles/0/0/0.txt -

Press Ctrl-C to stop. The same command brings the same data back.
`, serverCount, cluster.Endpoints, clusterfile.ResolvePath(directory),
		cluster.AccessKey, cluster.SecretKey, cluster.Region, cluster.Endpoints[0])
}

func newDevAddNodeCommand() *cobra.Command {
	var directory string
	var count int
	command := &cobra.Command{Use: "add-node", Short: "Add storage servers to a running dev cluster", Args: cobra.NoArgs}
	command.RunE = func(command *cobra.Command, _ []string) error {
		processes, err := devcluster.AddNodes(command.Context(), directory, count)
		for _, added := range processes {
			fmt.Fprintf(command.OutOrStdout(), "Started %s at %s.\n", added.ID, added.Address)
		}
		return err
	}
	command.Flags().StringVar(&directory, "dir", "", "directory of the dev cluster")
	command.Flags().IntVar(&count, "count", 1, "number of servers to add")
	markFlagsRequired(command, "dir")
	return command
}
