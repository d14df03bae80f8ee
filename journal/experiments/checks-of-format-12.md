# What checked format 12
