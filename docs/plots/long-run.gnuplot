# Plots the three-year scenarios of LongRunTest. Run it in this directory: gnuplot long-run.gnuplot > long-run.svg
if (!exists("terminal_name")) terminal_name = "svg"
set terminal @terminal_name size 1000,1050 font "sans-serif,11" background "white"
set datafile separator comma
set multiplot layout 5,2 columnsfirst
set grid
set key below horizontal samplen 1
set xrange [0:*]
set xtics 1 format "year %g"
set yrange [0:*]
set lmargin 8
set style data lines
set for [i=1:2] linetype i linewidth 1.5

do for [name in "typical hottest"] {
    set title "The ".name." container: tables (MB)"
    plot "long-run-".name.".csv" using "year":(column("tableBytes") / 1e6) notitle
    set title "Objects (thousands)"
    plot "" using "year":(column("objects") / 1e3) title "All", \
        "" using "year":(column("permanentObjects") / 1e3) title "Permanent"
    set title "Garbage (chunks)"
    plot "" using "year":"garbageChunks" notitle
    set title "Requests a day (thousands)"
    plot "" using "year":(column("getsPerDay") / 1e3) title "GET", \
        "" using "year":(column("writesPerDay") / 1e3) title "PUT and LIST, without the log"
    set title "Takeover without a hint"
    plot "" using "year":"takeoverMillis" title "Milliseconds", \
        "" using "year":"takeoverRequests" title "Requests"
}
unset multiplot
