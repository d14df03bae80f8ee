# The loss of a zone at peak load stalls appends (open)

- **Found by** the workload `vehicles-quarter` [on separate machines](../experiments/vehicles-on-machines.md).
- **Symptom.** Appends stall for 11 to 60 s, against a target of 10 s, although the zone is failed over within 2.5 s.
- **Cause.** The survivors have no spare capacity at the peak, and each container that they take over also costs them its inherited log.
- **Simulation.** The controller runs with the fluid model, at the measured 130 MB/s for each of 15 nodes. A third of them are silent for 40 s. No run has a failover besides theirs.

  | Load | Cost of a move | Highest delay, s |
  |---|---|---:|
  | The mean | The model's | 1.8 |
  | 1.5 times the mean | None | 6.2 |
  | 1.5 times the mean | The model's | 11.5 |

  The peak covers the whole outage here, and only its first 20 s in the workload. The cost of a move is a parameter of the model, so a cheaper takeover must lower it there. The model does not reach the 60 s of the slowest machines.
- **Test.** `SaturationTest.lostZoneAtPeakStallsAppendsBriefly`, an expected failure.
