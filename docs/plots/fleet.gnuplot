# Plots a timeline of `bench merge`. Run in this directory: gnuplot -c fleet.gnuplot NAME, for NAME.csv
timeline = ARG1.".csv"
set terminal svg size 900,560 background "white"
set output ARG1.".svg"
set datafile separator ","
set grid
set autoscale xfix
set lmargin 12
set y2range [0:1]
set style fill solid noborder
set key above horizontal samplen 2

faults = "kill pause isolate-from-peers rolling-restart"
colors = "#f6c9c9 #fbe3b0 #dccdf0 #d5ecd5"
shading = 'for [fault = 1:words(faults)] timeline using "seconds":(strstrt(strcol(7), word(faults, fault)) > 0) \
    axes x1y2 with filledcurves x1 fillcolor rgb word(colors, fault)'

set multiplot layout 2,1
set ylabel "Acknowledged (MB/s)"
set yrange [0:*]
plot @shading title word(faults, fault), timeline using "seconds":"ackedMBps" with lines linecolor "black" notitle

set xlabel "Seconds of load"
set ylabel "Acknowledgement latency (ms)"
set yrange [100:*]
set logscale y
plot @shading notitle, timeline using "seconds":"ackP50Ms" with lines linecolor "#0072b2" title "p50", \
    timeline using "seconds":"ackMaxMs" with lines linecolor "#999999" title "max", \
    timeline using "seconds":"ackP99Ms" with lines linecolor "#d55e00" title "p99"
unset multiplot
