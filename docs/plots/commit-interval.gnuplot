# Plots latency against request cost. Run it in this directory: gnuplot commit-interval.gnuplot > commit-interval.svg
set terminal svg size 640,400 font "sans-serif,11" background "white"
set datafile separator comma
set grid
set xlabel "Requests (dollars a TB)"
set ylabel "Acknowledgement (ms)"
set xrange [0:30]
set yrange [0:400]
set style data linespoints
plot "commit-interval.csv" using "requestDollarsPerTB":"ackP99Ms" title "p99", \
    "" using "requestDollarsPerTB":"ackP50Ms" title "p50", \
    "" using "requestDollarsPerTB":"ackP99Ms":(strcol("interval")) with labels offset 1,1 notitle
