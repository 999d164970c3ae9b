# Two hundred machines, in three zones

## The question

On one machine of 32 cores, `fleet-200` runs out of CPU and its players wait 14 s. The [one earlier run on 200 machines](lab-across-machines.md#what-two-hundred-machines-found)
failed, with 4,172 reconnects. So only more machines can answer this:

**With cores and disks of their own, do 200 nodes keep a roll and 50 drains at once within 1.5 times their control, and survive the loss of a zone's power, with no other reconnect?**
