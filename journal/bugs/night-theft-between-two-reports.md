# A theft between two reports paged nobody

**Found by** a model that tested 0.6.0. Trailers that report every four hours were towed at 04:30. Their exits were at 07:10 and later, in hours, so `hours=out` left them out.

**Cause.** Only the alert's own time was held against the hours, though the device left at some time since it was last inside.

**Fix.** An exit passes both filters if over 5 minutes of that time were of the other kind. `in_hours` still goes by its own time. An exit that an edit or a retirement made has a known time, and is not doubted.

**Cost.** A sleeping tracker that is driven out at 09:00, with no position inside since the night, pages too.

**Test.** `HoursAndTotalsTest.anExitPassesBothWaysIfItsDeviceWasUnheardInTheOtherKindOfTime`.
