# Tests that fail now and then

Release 0.6.0 failed its final CI twice, each time on a rare race, after it had passed on the 32-core machine where it was written.

**The question:** which tests fail about once in 5 to 50 runs? Whole CI runs on 32 cores have left it open. One takes about 25 minutes, so that
machine cannot repeat it often enough. About 60 machines of 8 cores can run each test some 50 times in half an hour.
