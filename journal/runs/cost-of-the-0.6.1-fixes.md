# The cost of the 0.6.1 fixes

Five series, which compare one commit before the fixes with four after them, neither show a cost at the peak nor rule out one of a few percent.
The median peak changed by -3.6% (A), +4.5% (B), -3.0% (C), +1.9% (D) and -1.1% (E), and only A's lay outside the range before. Index builds
may have become slower: in C, D and E the median build took 9%, 16% and 17% longer to go live, and its median read and write p99s were higher. Each
of those medians lies within the range before, but the ranges are wide: a series has only three runs a side, and the host took up to 8.3 cores. All
thirty runs passed, with no wrong answer, failed request or election.

## Method

Before is `35523cbc`, and after is `6d24f3f7`. Each was built with `make underway python`, and ran three times, in turn, with no warm-up run:

```sh
build/python/bin/python tools/peak.py peak build --rate 240000 --cores 4 --documents 4000000 --scratch /dev/shm --log-mb 1024 --seconds 10
```

Series A ran on a quiet machine of 32 cores (AMD EPYC, virtual, on a shared host). Because its stolen time was uneven, series B repeated it on a
fresh machine of the same kind. That host was not quiet: it took up to 7.6 cores. Nothing was tuned.

## Every run

All twelve runs passed, with no wrong answer, failed request or election. Latencies are in ms. The build's are those during the build, at 240,000
operations a second; its stolen cores were measured in the seconds before it.

| Run | Peak, a second | µs each | Read p99 | Write p99 | Stolen cores | Build live, s | Read p99 (× normal) | Write p99 (× normal) | Write pause, ms | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| A1 before | 469,368 | 38.5 | 6.85 | 15.6 | 0.045 | 1.56 | 5.31 (4.00) | 11.9 (1.94) | 8.04 | 0.055 |
| A1 after | 505,868 | 35.8 | 4.16 | 15.9 | 0.038 | 1.50 | 4.06 (4.75) | 10.5 (1.95) | 9.46 | 0.070 |
| A2 before | 494,467 | 36.4 | 4.16 | 16.3 | 0.151 | 1.47 | 2.27 (3.02) | 21.2 (4.55) | 12.9 | 0.064 |
| A2 after | 457,329 | 38.7 | 4.67 | 19.2 | 0.496 | 1.68 | 2.14 (2.63) | 8.00 (1.79) | 4.82 | 0.148 |
| A3 before | 474,166 | 37.6 | 4.22 | 18.4 | 0.134 | 1.36 | 2.40 (3.37) | 6.33 (1.65) | 4.14 | 0.027 |
| A3 after | 419,212 | 41.0 | 5.31 | 19.7 | 1.44 | 1.28 | 1.87 (1.80) | 9.34 (1.80) | 8.72 | 0.183 |
| B1 before | 267,395 | 55.5 | 11.5 | 23.6 | 6.56 | 2.23 | 25.1 (2.76) | 45.6 (2.34) | 11.6 | 4.79 |
| B1 after | 394,716 | 42.8 | 6.14 | 20.5 | 2.17 | 2.36 | 4.80 (1.06) | 46.6 (4.00) | 22.5 | 2.53 |
| B2 before | 292,485 | 52.0 | 9.86 | 21.2 | 6.26 | 2.27 | 16.1 (1.09) | 27.4 (1.01) | 14.5 | 7.37 |
| B2 after | 263,844 | 56.0 | 11.1 | 23.3 | 7.05 | 1.57 | 2.00 (2.16) | 8.45 (2.11) | 4.08 | 0.591 |
| B3 before | 367,864 | 45.2 | 7.36 | 21.5 | 3.03 | 2.47 | 33.3 (2.74) | 42.5 (1.80) | 10.5 | 7.60 |
| B3 after | 305,521 | 51.7 | 9.34 | 23.8 | 5.06 | 1.97 | 47.1 (54.6) | 59.9 (15.3) | 8.40 | 1.61 |

B3 after had the worst p99s during a build. The generator's own delay had a p99 of 15.2 ms then, against at most 0.5 ms in series A.

## Medians

| | A before | A after | B before | B after |
| --- | --- | --- | --- | --- |
| Peak, a second | 474,166 | 457,329 | 292,485 | 305,521 |
| Peak: read p99, ms | 4.22 | 4.67 | 9.86 | 9.34 |
| Peak: write p99, ms | 16.3 | 19.2 | 21.5 | 23.3 |
| Build live, s | 1.47 | 1.50 | 2.27 | 1.97 |
| Build: read p99, ms | 2.40 | 2.14 | 25.1 | 4.80 |
| Build: write p99, ms | 11.9 | 9.34 | 42.5 | 46.6 |

## Series C

Before is `35523cbc`, and after is `4ebc2f19`, with the same build, command and order, on a fresh machine of 32 cores. All six runs passed, with no
wrong answer, failed request or election. Latencies are in ms.

| Run | Peak, a second | µs each | Read p99 | Write p99 | Stolen cores | Build live, s | Read p99 (× normal) | Write p99 (× normal) | Write pause, ms | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| C1 before | 446,980 | 40.1 | 6.27 | 18.2 | 0.129 | 1.63 | 6.27 (6.54) | 14.6 (2.53) | 9.63 | 0.262 |
| C1 after | 451,514 | 39.2 | 4.29 | 19.7 | 0.728 | 2.41 | 3.74 (3.00) | 13.3 (2.02) | 7.17 | 0.665 |
| C2 before | 486,769 | 36.7 | 4.74 | 18.2 | 0.145 | 1.41 | 1.90 (1.98) | 5.44 (1.16) | 3.41 | 0.080 |
| C2 after | 503,849 | 35.5 | 4.67 | 18.2 | 0.019 | 1.78 | 2.37 (2.47) | 7.55 (1.69) | 5.53 | 0.228 |
| C3 before | 465,688 | 38.2 | 4.42 | 19.2 | 0.200 | 1.79 | 2.33 (2.48) | 9.09 (0.887) | 7.52 | 0.197 |
| C3 after | 415,637 | 41.3 | 5.12 | 20.5 | 1.63 | 1.75 | 7.55 (1.76) | 23.8 (2.86) | 5.88 | 4.67 |

| Median (range) | C before | C after |
| --- | --- | --- |
| Peak, a second | 465,688 (446,980-486,769) | 451,514 (415,637-503,849) |
| Peak: read p99, ms | 4.74 (4.42-6.27) | 4.67 (4.29-5.12) |
| Peak: write p99, ms | 18.2 (18.2-19.2) | 19.7 (18.2-20.5) |
| Build live, s | 1.63 (1.41-1.79) | 1.78 (1.75-2.41) |
| Build: read p99, ms | 2.33 (1.90-6.27) | 3.74 (2.37-7.55) |
| Build: write p99, ms | 9.09 (5.44-14.6) | 13.3 (7.55-23.8) |

The median peak was 3.0% lower after the fixes and the build's medians were higher, but every median except the peak's write p99 lies within the
range before. These runs neither show a cost nor rule one out: two of the three runs after the fixes lost more processor time to the host than any
run before, and the third had the highest peak of the series.

## Series D

Before is `35523cbc`, and after is `6798f151`, with the same build, command and order, on a fresh machine of 32 cores. All six runs passed, with no
wrong answer, failed request or election. Latencies are in ms.

| Run | Peak, a second | µs each | Read p99 | Write p99 | Stolen cores | Build live, s | Read p99 (× normal) | Write p99 (× normal) | Write pause, ms | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| D1 before | 430,125 | 40.8 | 6.21 | 21.2 | 0.368 | 1.26 | 3.29 (3.49) | 12.8 (1.85) | 9.51 | 0.065 |
| D1 after | 410,777 | 42.2 | 5.18 | 20.5 | 1.32 | 1.88 | 7.10 (5.62) | 21.5 (4.80) | 14.3 | 0.814 |
| D2 before | 336,364 | 49.8 | 7.29 | 23.3 | 3.17 | 2.03 | 4.74 (2.45) | 10.4 (1.45) | 5.84 | 1.51 |
| D2 after | 438,295 | 40.2 | 5.76 | 21.0 | 0.090 | 1.64 | 3.87 (4.80) | 11.3 (2.63) | 9.06 | 0.014 |
| D3 before | 478,696 | 37.6 | 4.61 | 18.2 | 0.171 | 1.41 | 3.01 (4.14) | 10.5 (2.78) | 5.20 | 0.022 |
| D3 after | 446,841 | 39.2 | 5.05 | 20.7 | 0.306 | 1.54 | 2.27 (2.79) | 8.32 (1.83) | 3.23 | 0.021 |

D1 after had the worst p99s and the longest write pause during a build. The generator's own delay had a p99 of 3.4 ms then, against at most 1.2 ms
in the other runs. D2 before had the lowest peak and the slowest build, and it lost the most processor time to the host.

| Median (range) | D before | D after |
| --- | --- | --- |
| Peak, a second | 430,125 (336,364-478,696) | 438,295 (410,777-446,841) |
| Peak: read p99, ms | 6.21 (4.61-7.29) | 5.18 (5.05-5.76) |
| Peak: write p99, ms | 21.2 (18.2-23.3) | 20.7 (20.5-21.0) |
| Build live, s | 1.41 (1.26-2.03) | 1.64 (1.54-1.88) |
| Build: read p99, ms | 3.29 (3.01-4.74) | 3.87 (2.27-7.10) |
| Build: write p99, ms | 10.5 (10.4-12.8) | 11.3 (8.32-21.5) |

The median peak was 1.9% higher after the fixes, and the build's three medians were higher too, as in series C. Each of these six medians lies within
the range before. These runs neither show a cost nor rule one out: the host took between 0.09 and 3.17 cores during the peaks, and the best peak
after the fixes was 6.7% below the best before them.

## Series E

Before is `35523cbc`, and after is `cfc35a8d`, with the same build, command and order, on a fresh machine of 32 cores. All six runs passed, with no
wrong answer, failed request or election. Latencies are in ms.

| Run | Peak, a second | µs each | Read p99 | Write p99 | Stolen cores | Build live, s | Read p99 (× normal) | Write p99 (× normal) | Write pause, ms | Stolen cores |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| E1 before | 237,360 | 58.6 | 12.3 | 25.1 | 8.26 | 3.24 | 32.5 (2.35) | 53.8 (1.71) | 20.9 | 5.71 |
| E1 after | 455,971 | 38.9 | 4.93 | 21.0 | 0.057 | 2.03 | 4.54 (5.22) | 24.3 (3.49) | 17.8 | 0.124 |
| E2 before | 457,943 | 37.9 | 4.86 | 20.7 | 0.533 | 1.67 | 2.56 (3.24) | 9.86 (2.14) | 8.16 | 0.056 |
| E2 after | 451,791 | 38.7 | 5.38 | 19.7 | 0.486 | 1.95 | 4.22 (5.08) | 11.8 (2.71) | 7.00 | 0.075 |
| E3 before | 456,693 | 39.0 | 5.18 | 17.7 | 0.510 | 1.51 | 2.98 (3.21) | 7.81 (1.77) | 5.89 | 0.195 |
| E3 after | 387,220 | 43.6 | 5.82 | 19.7 | 2.32 | 1.87 | 2.85 (2.94) | 8.45 (1.83) | 4.44 | 0.403 |

E1 before had the lowest peak, the slowest build and the worst p99s, and it lost the most processor time to the host. The generator's own delay had a
p99 of 14.1 ms during its build, against at most 0.9 ms in the other runs. After the fixes, E3 had the lowest peak and lost the most to the host. E1
had the worst p99s and the longest write pause during a build, although the host took little just before it.

| Median (range) | E before | E after |
| --- | --- | --- |
| Peak, a second | 456,693 (237,360-457,943) | 451,791 (387,220-455,971) |
| Peak: read p99, ms | 5.18 (4.86-12.3) | 5.38 (4.93-5.82) |
| Peak: write p99, ms | 20.7 (17.7-25.1) | 19.7 (19.7-21.0) |
| Build live, s | 1.67 (1.51-3.24) | 1.95 (1.87-2.03) |
| Build: read p99, ms | 2.98 (2.56-32.5) | 4.22 (2.85-4.54) |
| Build: write p99, ms | 9.86 (7.81-53.8) | 11.8 (8.45-24.3) |

The median peak was 1.1% lower after the fixes, and the build's three medians were higher, as in series C and D. Each of these six medians lies within
the range before, but E1 before alone makes that range so wide. Against the other two runs before, every run after the fixes had a lower peak and a
slower build (1.87-2.03 s against 1.51-1.67 s). The best peak after was 0.4% below the best before. These runs suggest a slower build, but are too few
to show it.
