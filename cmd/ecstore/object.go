package main

import (
	"context"
	"fmt"
	"io"
	"strings"
	"time"

	"github.com/spf13/cobra"

	"ecstore/internal/rpc"
	"ecstore/internal/tools/inspect"
)

const (
	inspectTimeout = 3 * time.Second
	// shortVersionLength hexadecimal digits tell the versions of one key apart.
	shortVersionLength = 8
)

func newObjectCommand() *cobra.Command {
	return newGroupCommand("object", "Examine stored objects", newListUnreadableCommand(), newOperatorCommand("inspect BUCKET KEY",
		"Show the versions, markers and metadata timestamps on each of an object's 14 servers", cobra.ExactArgs(2), inspectObject))
}

func inspectObject(ctx context.Context, s *operatorSession, arguments []string) error {
	clusterMap, err := s.ReadMap(ctx)
	if err != nil {
		return err
	}
	bucket, err := s.ReadBucket(ctx, arguments[0])
	if err != nil {
		return err
	}
	client := rpc.NewClient(rpc.ClientConfig{ClusterID: clusterMap.ClusterID, Name: "operator", Credentials: s.credentials})
	defer client.Close()
	ctx, cancel := context.WithTimeout(ctx, inspectTimeout)
	defer cancel()
	report := inspect.InspectKey(ctx, client, clusterMap, bucket.FormatKey(arguments[1]))
	return s.printResult(report, func(w io.Writer) {
		fmt.Fprintf(w, "%q is in partition %d, epoch %d\n\n", report.Key, report.Partition, report.Epoch)
		fmt.Fprintln(w, "SLOT\tNODE\tSTANDING\tMARKER\tSIZE\tDATA TIME\tHEADERS TIME\tTAGS TIME\tFRAGMENTS")
		for _, slot := range report.Slots {
			if slot.Error != "" {
				fmt.Fprintf(w, "%d\t%s\tno reply\t-\t-\t-\t-\t-\t%s\n", slot.Slot, slot.Node, slot.Error)
				continue
			}
			fmt.Fprintf(w, "%d\t%s\t%s\t%s\t%s\n", slot.Slot, slot.Node, slot.ReplicaState, formatMarker(slot.Marker), formatFragments(slot.Fragments))
		}
	})
}

func formatMarker(marker *inspect.MarkerReport) string {
	if marker == nil {
		return "none\t-\t-\t-\t-"
	}
	label := marker.Version[:shortVersionLength]
	if marker.Deleted {
		label += " deleted"
	}
	if !marker.Confirmed {
		label += " unconfirmed"
	}
	columns := []string{label, fmt.Sprint(marker.Size)}
	for _, timestamp := range []time.Time{marker.DataTimestamp, marker.HeadersTimestamp, marker.TagsTimestamp} {
		if timestamp.IsZero() {
			columns = append(columns, "-")
		} else {
			columns = append(columns, timestamp.Format("2006-01-02T15:04:05.000000Z"))
		}
	}
	return strings.Join(columns, "\t")
}

func formatFragments(fragments []inspect.FragmentReport) string {
	var labels []string
	for _, fragment := range fragments {
		label := fmt.Sprintf("%s#%d", fragment.Version[:shortVersionLength], fragment.Index)
		if !fragment.Durable {
			label += " (not durable)"
		}
		labels = append(labels, label)
	}
	return strings.Join(labels, ", ")
}
