# A group's file with semicolons was read as one column

**Found by** a model that tested 0.6.0. Under `Device;Name`, the group got the members `trailer-3;Curtain` and `trailer-4;Reefer`, so their theft paged nobody.

**Cause.** Names are compared without punctuation, and the comma is tried first. One name is enough for this header, so the whole line was the known name `devicename`.

**Fix.** `CsvReader` first looks for a header among names that hold no other delimiter. Only then does it take names such as `lat, deg`, and never as a line's only one.
Two neighbours had the same result. A title such as `Tracker;;` passed for the header, and now gives way to a fuller header straight below it. In a file of one column, a value that another delimiter would divide is refused unless it is quoted.

Taking the delimiter that gives most columns was the first idea. It is a tie for `Device;Name, first`, and still reads `Unique;ID` as one name.

**Test.** `DeviceListTest`. Nine of its cases fail without the fix.
