package test

import (
	"strings"
	"testing"
	"time"

	"ledgerline/client"
	"ledgerline/meta"
)

// Ada's record is under compliance retention in her volume, to which nobody else may write.
// Whatever Mallory does, its path must lead to it.
func TestNobodyTakesOverAnothersVolume(t *testing.T) {
	t.Parallel()
	c := startIdleCluster(t, "--cells", "2", "--gateways", "1")
	adaConfig, mallory := c.issue("ada", 1000), c.issue("mallory", 1001)
	ada := c.join(c.load(adaConfig))
	deposit := func(volume, cell string) {
		c.ok(ada.MakeVolume(c.ctx, volume, 0o755, cell))
		c.ok(ada.Create(c.ctx, volume+"/deed", 0o444, client.Content{Size: 1, Digest: meta.Digest{1}, Locator: "genuine"}))
		c.ok(ada.Retain(c.ctx, volume+"/deed", meta.Compliance, time.Now().Add(24*time.Hour)))
	}
	// forge uses only the everyday commands. It may fail at any step.
	forge := func(t *testing.T, dir string) {
		for _, line := range []string{
			"mkdir " + dir, "touch " + dir + "/deed", "point " + dir + "/deed --external --size 1 --locator forged --digest " + strings.Repeat("02", 32),
		} {
			if printed, err := c.try(mallory, strings.Fields(line)...); err != nil {
				t.Logf("%s: %s", line, printed)
			}
		}
	}
	expect := func(t *testing.T, reader *client.Client, path string) {
		t.Helper()
		if attr, err := reader.Stat(c.ctx, path); err != nil {
			t.Errorf("%s gives %v", path, err)
		} else if attr.Locator != "genuine" {
			t.Errorf("%s leads to a file of user %d with the locator %q", path, attr.UID, attr.Locator)
		}
	}
	for _, cell := range []string{"cell-0", "cell-1"} {
		c.run(mallory, "mkdir", "--cell", cell, "/in-"+cell)
		c.run(mallory, "ln", "-s", "/", "/in-"+cell+"/root")
	}

	t.Run("by a forward that she left earlier", func(t *testing.T) {
		c.run(mallory, "mkdir", "--cell", "cell-1", "/deeds")
		c.run(mallory, "rmdir", "/deeds")
		deposit("/deeds", "cell-1")
		_, _ = c.try(mallory, "rm", "/in-cell-0/root/deeds")
		forge(t, "/in-cell-0/root/deeds")
		expect(t, c.dial(c.admin), "/deeds/deed")
	})
	t.Run("through Ada's own symlink, with no fault", func(t *testing.T) {
		deposit("/wills", "cell-0")
		c.ok(ada.MakeVolume(c.ctx, "/index", 0o755, "cell-1"))
		c.ok(ada.Symlink(c.ctx, "/wills/deed", "/index/latest"))
		expect(t, ada.client, "/index/latest")
		forge(t, "/in-cell-1/root/wills")
		expect(t, ada.client, "/index/latest")
	})
	t.Run("after one reply that takes 300 ms", func(t *testing.T) {
		deposit("/maps", "cell-0")
		forge(t, "/in-cell-1/root/maps")
		config, network := c.behind(c.admin, 0)
		reader := c.dial(config)
		c.ok(reader.Stat(c.ctx, "/in-cell-0"))
		network.replyDelay.Store(int64(300 * time.Millisecond))
		c.ok(reader.Stat(c.ctx, "/maps"))
		network.replyDelay.Store(0)
		time.Sleep(2 * time.Second)
		expect(t, reader, "/maps/deed")
	})
	t.Run("by an honest move through a symlink", func(t *testing.T) {
		c.ok(ada.MakeVolume(c.ctx, "/inbox", 0o755, "cell-1"))
		c.ok(ada.Symlink(c.ctx, "..", "/inbox/up"))
		c.ok(ada.Create(c.ctx, "/inbox/letter", 0o644, client.Content{Locator: "genuine"}))
		if _, err := c.try(adaConfig, "mv", "/inbox/letter", "/inbox/up"); err == nil {
			expect(t, c.dial(c.admin), "/letter")
		}
	})
}

// In a cluster of several cells, a volume that is root's, held throughout, must not be replaceable by a user.
func TestAHeldVolumeKeepsItsPath(t *testing.T) {
	t.Parallel()
	c := startCellOfUsers(t, append([]string{"--cells", "2", "--gateways", "1"}, smallCell...)...)
	mallory := c.user("mallory", 1000)
	c.admin.run("mkdir", "--cell", "cell-0", "/first")
	mallory.run("mkdir", "--cell", "cell-1", "/deeds")
	mallory.run("rmdir", "/deeds")

	c.admin.run("mkdir", "/deeds")
	deed := c.admin.do(fileRequest("deeds/1871", 1)).Attr
	c.admin.run("hold", "-r", "case-1138", "/deeds")

	for _, args := range [][]string{{"ln", "-s", "/", "/up"}, {"rm", "/up/deeds"}, {"mkdir", "--cell", "cell-0", "/deeds"}, {"touch", "/deeds/1871"}} {
		if printed, err := runAs(mallory.config, args...); err != nil {
			t.Logf("%v: %s", args, printed)
		}
	}
	now, err := dialAs(t, c.Config(), 0).try(meta.Request{Op: meta.OpStat, Path: "deeds/1871"})
	if err != nil {
		t.Fatalf("an ordinary user made root's held file unreachable: %v", err)
	}
	if now.Attr.Inode != deed.Inode {
		t.Errorf("/deeds/1871 was root's inode %d, under a hold like its directory; it is now inode %d of uid %d, with holds %q", deed.Inode, now.Attr.Inode, now.Attr.UID, now.Attr.Holds)
	}
}
