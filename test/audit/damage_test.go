package audit

import (
	"bytes"
	"io/fs"
	"net/http"
	"os"
	"path/filepath"
	"testing"

	"github.com/stretchr/testify/require"

	"ecstore/internal/base/admin"
	"ecstore/internal/erasure"
)

// flipBit damages the data chunk with the given stripe and slot in the first block of an object in partition 0.
func (c *cluster) flipBit(content Content, stripe, slot int) {
	blockLength := min(content.Size, erasure.MaxBlockLength)
	if content.IsMultipart {
		blockLength = min(blockLength, partSize)
	}
	runLength := (blockLength + dataFragmentCount - 1) / dataFragmentCount
	pattern := content.generateBytes(Range{int64(slot)*runLength + int64(stripe*erasure.MaxChunkLength), 64})
	flipCount := 0
	require.NoError(c.t, filepath.WalkDir(c.GetProcess(c.listHolders(0)[slot]).DataDirectory, func(path string, _ fs.DirEntry, _ error) error {
		data, _ := os.ReadFile(path) // Directories and removed files have no fragment.
		offset := bytes.Index(data, pattern)
		if offset < 0 {
			return nil
		}
		file, err := os.OpenFile(path, os.O_WRONLY, 0)
		require.NoError(c.t, err)
		defer file.Close()
		flipCount++
		_, err = file.WriteAt([]byte{pattern[0] ^ 1}, int64(offset))
		return err
	}))
	require.Positive(c.t, flipCount)
}

func (c *cluster) countDamagedFragments(name string) int64 {
	status, err := admin.GetStorageStatus(c.t.Context(), c.GetAdminAddress(name))
	require.NoError(c.t, err)
	return status.Repair.DamagedFragments
}

// putStripes stores a complete object in partition 0.
func (c *cluster) putStripes(stripeCount int64) *Request {
	put := c.clients[0].PutObject(c.generateKeys(1)[0], stripeCount*erasure.MaxStripeLength)
	c.waitUntilHealthy()
	return put
}

// readDataFragments reads key, which is in partition 0, while its parity fragments are unreachable.
func (c *cluster) readDataFragments(key string) {
	parityHolders := c.listHolders(0)[dataFragmentCount:]
	c.Kill(parityHolders...)
	c.clients[uncachedProxy].GetObject(key, GetOptions{})
	c.Restart(parityHolders...)
}

func TestFiveFragmentsDamagedInDifferentStripesAreRepaired(t *testing.T) {
	t.Parallel()
	for name, findDamage := range map[string]func(c *cluster, key string){
		"Scrub":    func(c *cluster, _ string) { c.RunCommand("scrub", "--wait") },
		"Download": func(c *cluster, key string) { c.clients[uncachedProxy].GetObject(key, GetOptions{}) },
	} {
		t.Run(name, func(t *testing.T) {
			runScript(t, 14, func(c *cluster) {
				put, damaged := c.putStripes(5), c.listHolders(0)[:5]
				for slot := range damaged {
					c.flipBit(put.Content, slot, slot)
				}
				for _, name := range damaged {
					c.waitUntil(name+" has counted its damage", func() bool {
						findDamage(c, put.Key) // A download skips the chunks of a slow server.
						return c.countDamagedFragments(name) == 1
					})
				}
				c.waitUntilHealthy()
				c.readDataFragments(put.Key)
			})
		})
	}
}

// The two stopped servers have the tenth and eleventh intact chunk of the first stripe.
func TestCompletionKeepsTheIntactFragmentsOfADamagedPart(t *testing.T) {
	runScript(t, 14, func(c *cluster) {
		upload := UploadParts(c.pickClient, c.generateKeys(1)[0], partSize+100)
		c.waitUntilHealthy()
		for slot := range 3 {
			c.flipBit(upload.write.Content, 0, slot)
		}
		stopped := c.listHolders(0)[3:5]
		c.exceedTolerance(func() {
			c.Kill(stopped...)
			c.clients[0].CompleteUpload(upload)
			c.Restart(stopped...)
		})
		c.waitUntilHealthy()
		require.Equal(t, http.StatusOK, c.clients[0].CompleteUpload(upload).Status)
		c.RunCommand("scrub", "--wait")
		c.readDataFragments(upload.write.Key)
	})
}

// A lazy unmount hides a directory in the same way.
func TestHiddenDirectoriesLoseNoFragment(t *testing.T) {
	runScript(t, 14, func(c *cluster) {
		c.writeColdObjects()
		c.waitUntilHealthy()
		hidden := c.servers[:5]
		// After a restart, the servers have not opened the files with the fragments.
		c.Terminate(hidden...)
		c.Restart(hidden...)
		renameDirectories := func(oldSuffix, newSuffix string) {
			for _, name := range hidden {
				require.NoError(t, os.Rename(c.GetProcess(name).DataDirectory+oldSuffix, c.GetProcess(name).DataDirectory+newSuffix))
			}
		}
		c.exceedTolerance(func() {
			renameDirectories("", ".hidden")
			c.readAllKeys(c.clients[uncachedProxy])
			renameDirectories(".hidden", "")
			c.Kill(hidden...)
			c.Restart(hidden...)
		})
	})
}

func TestScrubRunsAfterARestoreOfTheControlPlane(t *testing.T) {
	runScript(t, 14, func(c *cluster) {
		put, backup := c.putStripes(1), c.backUpControlPlane()
		c.RunCommand("scrub", "--wait")
		c.restoreControlPlane(backup)
		c.flipBit(put.Content, 0, 0)
		c.RunCommand("scrub", "--wait")
		require.EqualValues(t, 1, c.countDamagedFragments(c.listHolders(0)[0]))
		c.readDataFragments(put.Key)
	})
}

func TestReplayKeepsFragmentsDamagedInDifferentStripes(t *testing.T) {
	runScript(t, 14, func(c *cluster) {
		put, damaged := c.putStripes(5), c.listHolders(0)[:5]
		c.writeColdObjects()
		c.Kill(damaged...)
		for slot := range damaged {
			c.flipBit(put.Content, slot, slot)
		}
		c.Restart(damaged...)
		c.RunCommand("scrub", "--wait")
	})
}
