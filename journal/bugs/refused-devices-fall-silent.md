# Devices fell silent while a limit refused their positions

- **Found by:** the developer of the limits, a model.
- **How it showed:** By reading, and then in a test of three nodes: every device of an operator at a limit got a `silent`.
- **Cause:** A refusal for a limit does not stop waits, since only their end frees held positions. One for a full spool stopped them for just 3 s. Silence is measured on the same clock.
- **Fix:** An entry names the operators that are being refused (`Command.Refused`), and those whose known devices were in a refused batch. Only `Vigil` heeds that. Afterwards a device gets its usual interval and 10 s to report.
- **Wrong guesses:** Pausing the operator's backlog would have needed no new command, but it restarts the very waits that the limit is waiting for.
- **Cost:** A device that really falls silent meanwhile is reported only after the refusals end.
- **Test:** `ShardsTest.noDeviceFallsSilentWhileALimitRefusesIt` and `noDeviceFallsSilentWhileItsSinksAreTooFarBehind`.
