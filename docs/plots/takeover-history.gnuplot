# Run in this directory: gnuplot takeover-history.gnuplot
set terminal svg size 720,360 background "white"
set output "takeover-history.svg"
set datafile separator ","
set key autotitle columnhead
set grid
set logscale x
set xrange [500:1.2e8]
set yrange [0:1000]
set xtics ("1,000" 1e3, "5.8 million" 5.8e6, "58 million" 5.8e7)
set xlabel "Chunks in the container"
set ylabel "Assignment to serving (ms)"
plot for [series = 2:4] "takeover-history.csv" using 1:series with linespoints linewidth 2 pointtype 7
